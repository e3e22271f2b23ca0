# A concurrently detached partition was out of reach

- **Found by** an outside test of moves, run by a model.
- **How it showed.** Every use of it got 0A000 until some other DDL ran.
- **Cause.** DDL outside a transaction never called `cleave.reconcile`, so the table was in no group.
- **Fix.** Each store now calls it after its detach; see [the cancelled detach](cancelled-detach-cannot-be-finalized.md).
- **Test.** `test/finds/moves/detached-partition-unreachable.py`, which fails at 4c74281.
- **Cost.** Each store looks over its whole schema after a concurrent detach.
