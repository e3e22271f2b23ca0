# A store with slow disks stalls at the end of a segment

- **Found by:** CI, once a larger schema had moved the end of a segment into a script's 20 s.
- **Showed as:** with 400 ms for each `fsync`, a needless failover, and no write for 11.7 s.
- **Cause:** a young store has no segments to recycle. A new one takes about six flushes on the primary, and then as many on a standby. The standbys had nothing to flush meanwhile, forgot after 1.4 s that they were slow too, and took the primary for stuck.
- **Fix:** in part. A standby whose last flushes were all slow counts as slow until one is quick. The primary was then kept in two runs of two, and the wait was 5.2 and 6.8 s. That still passes the script's 5 s, and [no safe way](../next-segment.md) is built to make a segment ahead.
- **Cost:** such a standby leaves a stuck primary for 5 s.
- **Test:** `TestALameStandbyIsSlowUntilAFlushIsQuick`. `test/finds/core/store-whose-every-disk-is-slow-serves-nothing.py` is expected to fail by a race, and `core/store-whose-every-disk-is-slow-serves-within-a-segment.py` holds the rest to the same limit.
