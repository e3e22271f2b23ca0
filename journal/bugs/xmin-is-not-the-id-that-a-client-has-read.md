# A row's xmin was not the id that its client had read

- **Found by:** The project's own records.
- **How it showed:** A client selected its transaction's id, and then its new row's `xmin` in a moved table. They differed, with no error.
- **Cause:** The id is the first store's, and `xmin` the owner's. Only a statement that had both was refused.
- **Fix:** Outside the first store, a table gives clients either its `xmin` or its writers' ids, whichever is asked for first. See [the decision](../xmin.md).
- **Test:** `test/finds/sql/xmin-is-not-the-id-that-a-client-has-read.py`.
