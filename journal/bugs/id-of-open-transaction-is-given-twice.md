# An id of an open transaction was given twice

- **Found by:** A reading of the code, by a model.
- **Showed as:** One session inserts a row and leaves its transaction open. Another commits that row's id in another store. The first store fails
  over, and gives the id again. On one PostgreSQL the second commit would have made the draw durable.
- **Cause:** A draw by `INSERT` became durable with its transaction's end, or with the next renewal of a lease, within a fraction of a second.
- **Fix:** Once the database is split, an open transaction is shown no row until its draws would survive a failover, whether the statement ran, was pipelined, was deferred or reads a cursor.
  Only one draw in 32 writes to the log, and that record covers the values up to `last_value + log_cnt`. So the router reads that ceiling, for all its sessions at once,
  and makes a replicated write only if it has not made one since it first saw that ceiling. After code that it cannot see into, it always makes one.
- **Missed at first,** as an outside test found: a cursor's later fetches, and a notice. What a statement shows before it has succeeded [came later](id-of-unfinished-statement-is-given-twice.md).
- **Tried first:** A replicated write for every such statement. It took an `INSERT` in a transaction from 0.5 ms to 3 ms, also while it held a hot row.
- **Test:** `test/finds/drivers/id-of-open-transaction-is-given-twice.py`.
- **Cost:** One more round trip, shared between sessions, for the first statement that returns rows after a draw, and a replicated write for one draw in 32. That write follows each statement or fetch that may run dynamic SQL.
  A batch's transaction whose id is lost in a failover now gets its `40001` at that statement, if not at `COMMIT`.
- **Also:** an outside test of the first fix wrote `fetched-id-is-given-twice`, whose cursor and notice are cases of that script.
