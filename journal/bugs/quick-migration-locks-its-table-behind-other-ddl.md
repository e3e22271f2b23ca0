# A quick migration kept its table locked behind other DDL

- **Found by** an outside test of clients, run by a model.
- **How it showed.** Reads of a table stalled for as long as another team's `VALIDATE CONSTRAINT` ran.
- **Cause.** All DDL writes the one row of `cleave.catalog`, after it has taken its own locks.
- **Fix.** It first waits until that row is free.
- **Not chosen.** Keeping the row from then on, which deadlocks with a writer of the table that goes on to run DDL.
- **Left.** Long DDL can still take the row between the two. And [the wait itself stays](open-ddl-holds-up-all-other-ddl.md).
- **Test.** `test/finds/sql/quick-migration-locks-its-table-behind-other-ddl.py`.
- **Cost.** None.
