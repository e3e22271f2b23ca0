# A restored policy called another schema's function

- **Found by** an outside test of backups, run by a model.
- **How it showed.** It showed a hidden row.
- **Cause.** `pg_dump` wrote it for an empty path, and it ran with every schema on that.
- **Fix.** [The path stays empty](../backup.md#the-order-and-the-path).
- **Test.** `test/finds/backup/restored-policy-calls-another-schemas-function.py`.
