# Update by array misses row of order ahead

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** An update missed a row that the order ahead had inserted, and both committed.
- **Cause:** The text does not tell how many keys an array has, so a key that found no row went unnoticed.
- **Fix:** After a deferred update, such a statement takes the hot row first.
- **Cost:** That order is a holder.
- **Test:** `test/finds/hot/update-by-array-misses-row-of-order-ahead.py`.
