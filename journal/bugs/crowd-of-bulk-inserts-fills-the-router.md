# A crowd of bulk inserts fills the router

- **Found by:** An outside test of d156896f.
- **Showed as:** Thirty at once take about 2 GB.
- **Cause:** `makeRoom` lets any number of texts under 256 KiB be parsed at once.
- **Fix:** Open.
- **Test:** `test/finds/limits/crowd-of-bulk-inserts-fills-the-router.py`, which is expected to fail
