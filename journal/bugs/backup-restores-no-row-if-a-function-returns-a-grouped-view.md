# A backup restored no row

- **Found by** an outside test of backups, run by a model.
- **How it showed.** The script stopped at a function that returns a grouped view.
- **Cause.** It was cut by sections, which are not `pg_dump`'s order.
- **Fix.** The rows go in before the first entry that follows data, and nothing else moves.
- **Test.** `test/finds/backup/backup-restores-no-row-if-a-function-returns-a-grouped-view.py`.
