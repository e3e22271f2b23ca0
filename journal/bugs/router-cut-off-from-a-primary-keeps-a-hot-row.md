# A router that was cut off from a primary kept a hot row

- **Found by:** An outside test that recorded clients under faults, run by a model.
- **How it showed:** Orders through another router stalled for as long as the cut lasted.
- **Cause:** The router still reached the queue, which granted its holder the row. The holder then waited for the store.
- **Fix:** A router gives its holders' rows back once it has had no lease on their store for 300 ms. The queue is no lock, so such a holder may go on, as a foreigner.
- **Cost:** If it does lock the row later, the orders that have been shown an id there get `40001`.
- **Test:** `test/finds/record/router-cut-off-from-a-primary-keeps-a-hot-row.py`.
