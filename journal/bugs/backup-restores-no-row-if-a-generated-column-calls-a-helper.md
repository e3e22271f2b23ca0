# A restore stopped at a generated column that calls a helper

- **Found by** an outside test of the fixes to backups, run by a model.
- **How it showed.** No row was restored.
- **Cause.** `CREATE TABLE` inlines the function, and its path was lent only before the rows.
- **Fix.** It is lent as soon as the function is made.
- **Test.** `test/finds/backup/backup-restores-no-row-if-a-generated-column-calls-a-helper.py`.
