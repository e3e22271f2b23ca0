# A volatile function in a lone join missed later commits

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** It waited in vain for a payment, and `transaction_isolation` read `repeatable read`.
- **Cause.** A lone read ran at `REPEATABLE READ`, as if it could not tell.
- **Fix.** Only one with no such function does (`hasOneSnapshot`). The others run at `READ COMMITTED`, behind the barrier.
- **Test.** `test/finds/sql/function-in-lone-join-misses-later-commits.py`.
- **Cost.** They fetch the home's rows too.
