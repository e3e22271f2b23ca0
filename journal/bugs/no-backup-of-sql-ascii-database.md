# An `SQL_ASCII` database had no backup

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** Every backup failed with `22021`.
- **Cause.** Backups were always in UTF-8.
- **Fix.** A backup has the first store's encoding, and its first lines name that and the locale.
- **Test.** `test/finds/operator/no-backup-of-sql-ascii-database.py`, which fails at 4c74281.
- **Cost.** None.
