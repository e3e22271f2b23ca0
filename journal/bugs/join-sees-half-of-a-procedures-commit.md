# A join saw half of a procedure's commit

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** `INSERT ... SELECT` stored a total that never was.
- **Cause:** A procedure's commits pass no gate, and a cut opens a cursor for each fetch, each with its own snapshot.
- **Fix:** A procedure passes the gate once and holds a lock for each table that it may write. A cut that opens two cursors in a store waits for
  those. One snapshot for all of a store's cursors would need no wait, but PostgreSQL gives one only inside a function, which cannot take the
  statement's typed parameters. A direct client's commit [could still fall between two cursors](join-sees-half-of-a-direct-commit.md).
  [A later fix](join-sees-two-procedures-out-of-order.md) replaced the wait.
- **Test:** `test/finds/core/join-sees-half-of-a-procedures-commit.py`
- **Cost:** Such a join waits for the procedure, and gets `40001` after 10 s.
