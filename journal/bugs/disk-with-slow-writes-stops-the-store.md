# A disk with slow writes stopped its store

- **Found by:** an outside test of the core, run by a model.
- **Showed as:** no lease ran, and the primary was never replaced.
- **Cause:** only the wait event of `fsync` counted as a flush under way.
- **Fix:** so does any write of the log, and any wait of the heartbeat for the disk or for a lock in memory. A standby judges its own disk in the same way.
- **Test:** `test/finds/core/disk-with-slow-writes-stops-the-store.py`.
