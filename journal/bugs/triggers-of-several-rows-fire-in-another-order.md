# The triggers of several rows fired in another order

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** A ledger had one row's `AFTER` line ahead of the next one's `BEFORE`.
- **Cause:** A batch runs a statement for each row.
- **Fix:** Such an update is deferred only with one row, or if what comes before is a stamp.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/triggers-of-several-rows-fire-in-another-order.py`.
