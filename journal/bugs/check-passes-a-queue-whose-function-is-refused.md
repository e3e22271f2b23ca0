# A function could not give its new table a key within the group

- **Found by:** An outside test as a new user, run by a model.
- **How it showed:** After the flip, a job queue's function that adds a partition got `0A000`.
- **Cause:** A function's new tables got their groups only after all its DDL was replayed, so the key seemed to be between stores.
- **Fix:** They get them before such a key is judged.
- **Test:** `test/finds/user/check-passes-a-queue-whose-function-is-refused.py`.
