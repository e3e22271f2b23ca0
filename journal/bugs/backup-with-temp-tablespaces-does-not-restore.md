# A backup with `temp_tablespaces` did not restore

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The restore stopped before the first table.
- **Cause.** The value went through `set_config`, which needs the tablespaces.
- **Fix.** The list is split, and given to `ALTER ROLE ... SET` item by item.
- **Test.** `test/finds/operator/backup-with-temp-tablespaces-does-not-restore.py`, which fails at 4c74281.
- **Cost.** None.
