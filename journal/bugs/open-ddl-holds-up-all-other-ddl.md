# Open DDL holds up all other DDL (open)

- **Found by** an outside test of clients, run by a model.
- **How it shows.** Another team's migration, or a trigger that makes a partition, waits for an open `CREATE TABLE AS`.
- **Cause.** DDL keeps the one row of `cleave.catalog`, and the lock of `cleave.refresh_members`, until it commits.
- **What failed.** A trial build raised the version only at the commit. The migration then waited for that lock. With the lock shared too it went through, though the trigger still waited.
  But the open transaction then answered wrongly: a function that another session had replaced changed a setting, and the next store did not have it.
  A transaction that has run DDL plans by a catalog of its own, and skips the check for later schemas, because this wait keeps them out. The trial was dropped.
- **What a fix needs.** That check in such a transaction, with its catalog loaded again, and a lock for each group in place of the one for all members.
- **Test.** `test/finds/sql/open-ddl-holds-up-all-other-ddl.py`, which is expected to fail.
