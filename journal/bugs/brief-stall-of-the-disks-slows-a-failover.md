# One slow flush made the next failover take 5 s

- **Found by:** a review of long leases.
- **Showed as:** long leases for 8 s, after one flush had stalled on each standby. Also with the log in memory, while 70 clients shared one core with the store.
- **Cause:** a disk counted as slow once three readings had found one flush under way. So did a flusher that was only waiting for a CPU, and any slow heartbeat kept the leases long.
- **Fix:** it takes two such flushes in a row, with the flusher asleep. Leases stay long only while some disk is that slow.
- **Test:** `test/finds/core/brief-stall-of-the-disks-slows-a-failover.py`.
