# A function that set the search_path showed half a transaction

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** With a schema for each tenant, a reader missed a commit's second half.
- **Cause:** The function's names were resolved by its caller's path, so the barrier waited for another tenant's table.
- **Fix:** A statement that sets the `search_path`, calls a function and uses a table counts as dynamic SQL. A procedure is spared the part of that which, at first, kept it from committing.
- **Test:** `test/finds/record/function-that-switches-schema-shows-half-a-transaction.py`.
- **Cost:** Such a statement waits for all of its store's commits in doubt.
