# A flip missed a subscriber's first copy

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** updates of rows that were being copied were skipped.
- **Cause:** its slot was looked for once, before a long wait.
- **Fix:** it is part of the digest that the fence compares. A copy that has no slot yet cannot be seen from a store, and is [handed over in the subscriber](queued-first-copy-misses-the-flip.md).
- **Test:** `test/finds/clients/first-copy-that-the-flip-misses-loses-changes.py`.
