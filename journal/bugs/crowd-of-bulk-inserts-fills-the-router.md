# A crowd of bulk inserts fills the router

- **Found by:** An outside test of d156896f.
- **Showed as:** Thirty inserts of 240 KiB at once took 2 GB, and 200 took 7.
- **Cause:** Any number of texts under 256 KiB were parsed at once.
- **Fix:** Parses and prints share a fixed number of bytes. See [memory](../memory.md).
- **Cost:** Three such inserts are parsed at once, however many cores there are.
- **Test:** `test/finds/limits/crowd-of-bulk-inserts-fills-the-router.py`, and `bulk-inserts-wait-for-a-bulk-inserters-lock.py` beside it for the deadlock that this could have made.
