# A cancelled concurrent detach could not be finalized

- **Found by** an outside test of moves, run by a model.
- **How it showed.** After a `statement_timeout`, `FINALIZE` got 55000 and `ATTACH` 42809.
- **Cause.** The detach ran a store at a time, and had ended in the first while it was pending in the owner.
- **Fix.** The router makes the partition pending in every store, the first store first, and then runs `FINALIZE` in all of them as one transaction. Whatever interrupts that, the client's own `FINALIZE` completes it. No store is seeded while a partition is pending.
- **Test.** `test/finds/moves/cancelled-detach-cannot-be-finalized.py`, which fails at 4c74281.
- **Cost.** `FINALIZE` waits for every older snapshot in each store, and not only for the table's users.
- **What failed.** Running it as a plain `DETACH` would block the table's readers, which is what the client asked to avoid.
