# Batched trigger stores another order's tenant

- **Found by:** An outside test of the later batching, run by a model.
- **How it showed:** A ledger named the first member's user for a whole batch.
- **Cause:** A trigger called an `IMMUTABLE` function that reads a setting, and its plan served all members.
- **Fix:** [That batching is gone](../resolved.md#what-left-the-product).
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/batched-trigger-stores-another-orders-tenant.py`, and `deferred-update-that-runs-after-all-logs-another-tenant.py` beside it for an update that leaves the batch.
