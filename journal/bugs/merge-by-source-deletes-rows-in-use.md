# `MERGE ... NOT MATCHED BY SOURCE` deleted rows that were in use

- **Found by** an outside test of the core, run by a model.
- **How it showed.** A `NOT EXISTS` over another store's orders found none for a product that had some.
- **Cause.** That clause cannot see the source, but the router took a bare column for the source's, and fetched by its keys.
- **Fix.** The clause is read with the target alone in scope.
- **Test.** `test/finds/sql/merge-by-source-deletes-rows-in-use.py`.
- **Cost.** None.
