# A cancelled concurrent detach could not be finalized

- **Found by** an outside test of moves, run by a model.
- **How it showed.** After a `statement_timeout`, `FINALIZE` got 55000 and `ATTACH` 42809.
- **Cause.** The detach ran a store at a time, and had ended in the first while it was pending in the owner.
- **Fix.** Each store detaches in turn, the first store last. After a failure the router makes the partition pending in the first store, and the client's `FINALIZE` takes each store on from where it is. After the loss of a router, the same statement again does that. No store is seeded while a partition is pending.
- **Test.** `test/finds/moves/cancelled-detach-cannot-be-finalized.py`, which fails at 4c74281.
- **Cost.** Each store looks over its whole schema after a concurrent detach.
- **What failed.** Running it as a plain `DETACH` would block the table's readers, which is what the client asked to avoid.
