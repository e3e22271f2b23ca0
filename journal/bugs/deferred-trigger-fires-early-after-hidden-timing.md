# A deferrable trigger fired at another time than on one PostgreSQL

- **Found by** a reading of the code, by a model.
- **How it showed.** A ledger's trigger summed a debit without its credit: after a function's `SET CONSTRAINTS`, in that store or another, at the end of a procedure that commits, and on temporary tables.
- **Cause.** Such a command holds in one store, and [a round](deferred-trigger-makes-constraints-immediate.md) restores only the client's own. The other two had no rounds.
- **Fix.** Temporary tables, and those of a transaction's own DDL, now have rounds. No store can be asked for a constraint's timing, so the rest gets `0A000`, but only where it matters: if a round has written a table with such a trigger, or the command would retime a table that is written in another store.
- **Left.** By reading, in those rounds a deferrable key can still be checked at another time, which matters only if the trigger breaks it and mends it.
- **Test.** `test/finds/sql/deferred-trigger-fires-early-after-hidden-timing.py`.
- **Cost.** Two more scans of `pg_constraint` where deferred triggers are fired early with no round.
- **What the fix broke.** After `RESET ALL` it took a round for missing, and refused the commit, as an outside test showed (`reset-all-makes-the-commit-refuse-deferred-triggers.py`). It now goes by whether one has begun.
