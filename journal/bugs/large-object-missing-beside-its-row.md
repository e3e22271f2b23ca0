# A large object was missing beside its row

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** `42704` for the object of a row that had been read.
- **Cause:** A large object left no mark, and its readers passed no barrier.
- **Fix:** That of [locks](locks-outlive-a-commit-that-was-seen.md).
- **Test:** `test/finds/record/large-object-missing-beside-its-row.py`
- **Cost:** A barrier for each use of one.
