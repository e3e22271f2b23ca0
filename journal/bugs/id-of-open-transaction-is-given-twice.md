# An id of an open transaction is given twice (open)

- **Found by:** A reading of the code, by a model.
- **Showed as:** One session inserts a row and leaves its transaction open. Another commits that row's id in another store. The first store fails
  over, and gives the id again. On one PostgreSQL the second commit would have made the draw durable.
- **Cause:** A draw by `INSERT` becomes durable with its transaction's end, or with the next renewal of a lease, within a fraction of a second.
- **Fix:** None. Answering each such statement after a replicated write was tried, and passes the test. It took an `INSERT` in a transaction from 0.5
  ms to 3 ms, and did not cover pipelines or deferred inserts, so it was left out. Only one draw in 32 writes to the log, so waiting only when the
  sequence's `last_value + log_cnt` has moved would cost far less. That is untried.
- **Test:** `test/finds/drivers/id-of-open-transaction-is-given-twice.py`, which is expected to fail.
