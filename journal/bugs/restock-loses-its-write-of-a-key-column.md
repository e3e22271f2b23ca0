# Restock loses its write of a key column

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** An acknowledged update stored one of its two columns.
- **Cause:** An assignment that leaves a key as it is becomes a condition. A step that fires triggers did not test that condition if its client waited for the outcome.
- **Fix:** It tests it, and otherwise runs by itself.
- **Cost:** None.
- **Test:** `test/finds/hot/restock-loses-its-write-of-a-key-column.py`.
