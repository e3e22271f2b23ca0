# Bulk inserts stay in the router's memory

- **Found by:** An outside test of d156896f.
- **Showed as:** Forty inserts of 240 KiB keep over 1 GiB.
- **Cause:** `Deferral.recognize` keeps each write's parse tree, and the cache charges only for its text.
- **Fix:** Open.
- **Test:** `test/finds/limits/bulk-inserts-stay-in-the-routers-memory.py`, which is expected to fail
