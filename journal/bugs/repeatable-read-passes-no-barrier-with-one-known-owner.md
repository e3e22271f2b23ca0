# REPEATABLE READ passed no barrier with one known owner

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** It missed half of a commit that had been seen.
- **Cause:** With one owner the snapshot was taken at once.
- **Fix:** It passes that store's barrier, which is free without marks.
- **Test:** `test/finds/core/repeatable-read-passes-no-barrier-with-one-known-owner.py`
- **Cost:** None.
