# An open order lost its stock to small orders, or to an update that was not deferred (N69)

- **Found by:** Outside tests of stakes, run by a model.
- **How it showed:** It was told `UPDATE 1`, and got `40001` at `COMMIT`.
- **Cause:** An update waited for the open orders only if its rehearsal found too little left for others of its own size. One with `RETURNING`, or in a table that had cooled, was not rehearsed at all.
- **Fix:** Routers tell each other the size of the largest open update of a table, to a power of 4. A smaller one is rehearsed once more, against that size. While a table has deferred updates, one that must lock its row is rehearsed too.
- **Cost:** A rehearsal for each such update, until 10 s after the last large order or deferred update.
- **Still open:** A transaction that already has a hot row cannot wait, since the open orders may need that row to commit (`test/finds/hot/holder-takes-an-open-orders-stock.py`).
  Only its first lock could, and then every `FOR UPDATE` would wait 350 ms and for the slowest shopper. An outside test added a transaction that has run `SET` or written that store, whose update is not rehearsed. An amount that is no integer counts as 1.
- **Test:** `test/finds/hot/large-order-loses-its-stock-to-small-ones.py`, `last-buyer-passes-an-open-order.py` and `unguarded-buyer-passes-an-open-order.py`.
