# Bulk inserts stay in the router's memory

- **Found by:** An outside test of d156896f.
- **Showed as:** Forty inserts of 240 KiB keep over 1 GiB.
- **Cause:** `Deferral.recognize` kept each write's parse tree, and the cache charged only for its text. Three other caches had whole shapes as keys.
- **Fix:** No tree of over 16,384 tokens is kept, a plan is charged for its tree, and those keys are digests. See [memory](../memory.md).
- **Cost:** A larger statement is never deferred, and takes no place in a hot row's queue.
- **Test:** `test/finds/limits/bulk-inserts-stay-in-the-routers-memory.py`
