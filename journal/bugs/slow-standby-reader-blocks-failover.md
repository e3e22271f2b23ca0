# A slow reader of a standby blocked a failover

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** no write until a paused client left.
- **Cause:** a backend that is blocked in sending takes no cancel, so replay waited.
- **Fix:** a router no longer passes its client's pause on. For a paused router or a direct client, the node ends such backends after `max_standby_streaming_delay`.
- **Test:** `test/finds/clients/slow-standby-reader-blocks-failover.py`, and `stores/direct-reader-holds-up-replay.py`.
