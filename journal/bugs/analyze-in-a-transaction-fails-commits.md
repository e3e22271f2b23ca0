# `ANALYZE` in a transaction failed commits

- **Found by** an outside test of clients, run by a model.
- **How it showed.** Cross-store commits waited 10 s and got `40001`, the transaction's own too.
- **Cause.** With no table named, it locked cleave's own tables until the commit.
- **Fix.** In a transaction block, the router names all the other tables.
- **Test.** `test/finds/sql/analyze-in-a-transaction-fails-commits.py`.
- **Cost.** One round trip for each store.
- **Not covered.** Such an `ANALYZE` inside a function was not tried.
