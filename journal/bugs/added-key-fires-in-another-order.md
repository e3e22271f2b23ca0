# A key that was added after seeding fired in another order

- **Found by:** A reading of [an earlier fix](keys-fire-in-another-order-after-move.md), by a model.
- **How it showed:** A `DELETE` that cascaded before a flip got `23503` after it.
- **Cause:** The new key's triggers are named by each store's own OIDs, and only one store's had grown a digit.
- **Fix:** After DDL that gives a table such a trigger, the other stores deal that table's trigger names out again in the first store's order.
- **Test:** `test/finds/tools/added-key-fires-in-another-order.py`.
- **Cost:** One more query in the first store for each DDL statement. Keys that earlier releases added stay as they are until their table gets another.
