# An index on a revoked function was not restored

- **Found by** an outside test of backups, run by a model.
- **How it showed.** The script stopped there.
- **Cause.** Each run of `pg_restore` ended with its own privileges.
- **Fix.** Privileges come after all else, and event triggers last. Seeding has the same order.
- **Test.** `test/finds/backup/backup-does-not-restore-an-index-on-a-revoked-function.py`.
