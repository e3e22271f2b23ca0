# A lone write failed when the store that it read failed over

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** `40001`, with nothing applied.
- **Cause:** [the wait for what it had read](write-outlives-an-asynchronous-commit-that-it-read.md) fails at the commit, with an error that no retry knew.
- **Fix:** the statement runs again.
- **Test:** `test/finds/stores/lone-write-fails-when-the-store-it-read-fails-over.py`.
