# Each store computed a partition's bound for itself

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** After `FOR VALUES FROM (now())` a row landed in another partition, no backup restored, and flips were refused for drift.
- **Cause:** A bound may be any expression, and the statement went to each store as it was. It is the one place where the catalog keeps what DDL has evaluated: a new
  column's default and `USING` give rows, which only the owner has.
- **Fix:** The store that runs the statement first computes the bound, with the transaction's time, and the others get its value. That holds for a function's DDL
  too. If the partition cannot be found by then, or is inside `CREATE SCHEMA`, the statement is refused.
- **Test:** `test/finds/moves/partition-bounds-differ-between-stores.py`.
- **Cost:** One query for such a statement.
