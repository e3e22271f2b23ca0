# An insert that was too large for a GIN index failed at its commit

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** `INSERT 0 1`, and `40001` at each try. PostgreSQL gives `54000` at the insert.
- **Cause:** A rehearsal measured only the entries of B-trees.
- **Fix:** It measures the values of every index but a hash.
- **Cost:** A value of over 2 kB runs at once, although its entries may be small.
- **Test:** `test/finds/hot/oversize-entry-fails-at-commit.py`.
