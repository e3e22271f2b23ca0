# A backup lacked rows after DDL on a direct connection

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** A partition that a job had made in the owner was left out, with its rows. A column that was added there made the restore fail. The command exited 0.
- **Cause.** A backup has the first store's schema and the owners' rows, and never asked whether they fit.
- **Fix.** If either store has a record of such DDL, their schemas are compared, and a difference refuses the backup by name. What only the first store has counts only on a table that has left it.
- **Test.** `test/finds/tools/backup-silently-lacks-rows-after-direct-ddl.py`.
- **Cost.** No backup until the stores are made to agree, even for a difference as harmless as an index.
