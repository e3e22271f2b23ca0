# A feed got the same name in a third store

- **Found by:** an outside test that kept a record, run by a model.
- **Showed as:** the printed command failed with `42710`.
- **Cause:** the number came from the follower's epoch alone.
- **Fix:** it also exceeds every number in either store's names.
- **Test:** `test/finds/record/feed-gets-the-same-name-in-a-third-store.py`.
