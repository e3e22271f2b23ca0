# A holder kept a row that its deferred update had not matched

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A restock waited for a basket that had been told "sold out", and another order got `55P03`.
- **Cause:** The queue grants a holder the rows of all its deferred updates.
- **Fix:** It gives them back once those have run, as after any statement that misses a row. Its real locks still hold.
- **What is left:** An order that has been shown an id keeps such a row, since its ticket vouches for that answer.
- **Test:** `test/finds/hot/update-of-no-row-locks-it.py`.
