# A backup did not restore into its own version

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The restore stopped at `SET transaction_timeout`.
- **Cause.** A newer `pg_restore` writes that, and only seeding dropped it.
- **Fix.** Both drop it.
- **Test.** `test/finds/tools/backup-does-not-restore-into-its-own-version.py`, which fails at 4c74281.
- **Cost.** None.
