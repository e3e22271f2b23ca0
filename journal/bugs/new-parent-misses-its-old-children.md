# A deferred new parent seemed to have no children, although some were there before it

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** In a sale, a query missed rows that had been loaded with the keys off, or whose parent's generated key had just changed.
- **Cause:** A validated key was taken to mean that no child lacks its parent.
- **Fix:** The store is asked for such children. Any update counts as changing a generated key.
- **Cost:** A round trip for each table that a query joins to its transaction's new rows by a foreign key.
- **Test:** `test/finds/hot/new-parent-misses-its-old-children.py`.
