# A backup and a migration waited for each other for ever

- **Found by** an outside test of the core, run by a model.
- **How it showed.** A migration had run `LOCK TABLE` when a backup began. Its `ALTER TABLE` never ended, and all the table's clients waited with it.
- **Cause.** The backup kept DDL out on one connection and waited for the table on another, where no detector sees a cycle. A comparison of schemas, as in `reconcile`, could do the same.
- **Fix.** Both wait 1 s for a table, and then let DDL through and begin again.
- **Test.** `test/finds/tools/backup-deadlocks-with-migration-that-locks-first.py`.
- **Cost.** A backup begins only once it gets each table within 1 s.
