# An id was given twice after its transaction rolled back

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** A value of `nextval` was stored in another store, and a failover gave it out again.
- **Cause:** Only a commit made a draw durable.
- **Fix:** Once the database is split, a statement that calls `nextval` and writes no table is answered after a replicated write. The rollback of any other
  transaction that has drawn waits for one too, and gets `40001` if a failover comes first.
- **Test:** `test/finds/drivers/id-given-twice-after-block-drawn-in-rolled-back-transaction.py`
- **Cost:** A replicated write, shared between sessions, for each such statement in a transaction, and for each such rollback.
