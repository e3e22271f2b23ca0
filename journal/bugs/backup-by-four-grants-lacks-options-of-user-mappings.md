# A backup lacked the options of user mappings

- **Found by** an outside test of backups, run by a model.
- **How it showed.** Restored foreign tables could not be read.
- **Cause.** The view that `pg_dump` reads hides them from a user with the four grants.
- **Fix.** They are read from the catalog, which that user may.
- **Test.** `test/finds/backup/backup-by-four-grants-lacks-options-of-user-mappings.py`.
