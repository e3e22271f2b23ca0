# There was no backup after a flip if the URL had options

- **Found by** an outside test of backups, run by a model.
- **How it showed.** `pg_dump` was refused.
- **Cause.** libpq ignores `PGOPTIONS` then.
- **Fix.** The setting is added to the URL's.
- **Test.** `test/finds/backup/no-backup-after-a-flip-if-the-url-has-options.py`.
