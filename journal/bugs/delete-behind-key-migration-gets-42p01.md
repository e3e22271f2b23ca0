# A delete behind a migration of its key got 42P01

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** `relation "cleave.key_1_lock" does not exist`, where PostgreSQL runs the delete or gives `40P01`. So it was for `FOR UPDATE`, and if the key was only dropped.
- **Cause:** While it waits for a new child, such a statement gives its locks back. The migration then gets through, and drops the key's lock table and functions.
- **Fix:** Any key check that misses one of those gives `40001`, as other changes of a key under a transaction do.
- **Test:** `test/finds/core/delete-behind-key-migration-gets-42p01.py`.
- **Cost:** None.
