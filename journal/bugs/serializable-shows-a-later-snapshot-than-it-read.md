# A `SERIALIZABLE` transaction showed a later snapshot than it had read

- **Found by** an outside test of faults, run by a model.
- **How it showed.** After a read of a moved table, `pg_current_snapshot()` covered a commit that the read had missed, so an outbox's reader skipped it. The catalog showed later DDL too.
- **Cause.** Those come from the first store, which took its snapshot when the transaction first came there.
- **Fix.** The first store joins the cut if the first query reads a table that keeps transaction ids. Otherwise the call gets `40001`, and the router remembers that first query, so the next run takes the cut.
  A `DEFERRABLE` transaction can take none, and gets `0A000`. A query of the catalog needs no cut: it gets `40001` only if DDL has committed since the transaction's snapshot, which costs it one round trip.
- **Not chosen.** The first store could join every such transaction. Each would then wait for a cut, hold up the commits of two stores, and wait for a hung first store, for a call that few make.
- **Test.** The script of this name, and `serializable-keeps-one-moment-in-every-store.py`, in `test/finds/sql`.
