# Uuidv7 ids show out of order

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** The later id showed first.
- **Cause:** Such an id was refused only with `RETURNING`, though the rehearsal makes it either way.
- **Fix:** It is an obstacle after any deferred update.
- **Test:** `test/finds/hot/uuidv7-ids-show-out-of-order.py`.
- **Cost:** Such a checkout holds the row.
