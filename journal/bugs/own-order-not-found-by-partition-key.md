# Own order not found by partition key

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** `23503` or `23514` for a line of the transaction's own order.
- **Cause:** `dependsOn` guessed which pending inserts a statement could depend on.
- **Fix:** `dependsOn` is deleted. A transaction now defers only while it is blind: any statement that uses a table first runs all that is pending.
  See [the design](../blind-deferral.md).
- **Test:** `test/finds/hot/own-order-not-found-by-partition-key.py`.
- **Cost:** A checkout that reads or really writes a table after its update now holds the row.
