# Stride fires a trigger for another order's column

- **Found by:** An outside test of the later batching, run by a model.
- **How it showed:** A ledger had a line for an update that did not concern its trigger.
- **Cause:** Several orders' updates shared a statement, which named the columns of all.
- **Fix:** Each has its own statement again.
- **Cost:** What [strides](../strides.md) had gained.
- **Test:** `test/finds/hot/stride-fires-a-trigger-for-another-orders-column.py`.
