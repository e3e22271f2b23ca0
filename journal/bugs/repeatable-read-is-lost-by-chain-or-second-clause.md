# REPEATABLE READ was lost by AND CHAIN, or by a second clause

- **Found by** an outside test of sessions, run by a model.
- **How it showed.** A transaction saw half of a transfer between stores.
- **Cause.** The router and the stores differed on its level. A chained transaction sent the old `BEGIN` again, under defaults that had changed since. And of two `ISOLATION LEVEL` clauses the router took the first.
- **Fix.** A chain spells out the modes that came from defaults, `READ ONLY` too. The last clause counts. A reset of `transaction_isolation` counts as `READ COMMITTED`, and a change of level under a savepoint fails at once.
- **Test.** `test/finds/sql/repeatable-read-is-lost-by-chain-or-second-clause.py`.
- **Cost.** None.
