# An id was given twice after its transaction rolled back

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** A value of `nextval` was stored in another store, and a failover gave it out again.
- **Cause:** Only a commit made a draw durable.
- **Fix:** Once the database is split, a statement that calls `nextval` and writes no table is answered after a replicated write. An id from `INSERT
  ... RETURNING` still becomes durable only with its commit.
- **Test:** `test/finds/drivers/id-given-twice-after-block-drawn-in-rolled-back-transaction.py`
- **Cost:** A replicated write, shared between sessions, for each such statement in a transaction.
