# Returned columns lose their tables

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** Another store's column in `RETURNING`, or beside a function's `*`, is described with no table.
- **Cause:** [The fix for joins](joined-columns-lose-their-tables.md) worked the columns out in the router, and only for a `SELECT` whose columns it could count.
- **Fix:** A store describes the client's own statement, and the router copies the tables from that. A cursor keeps them for its `FETCH`.
- **Test:** `sql/returned-columns-lose-their-tables.py`.
- **Cost:** A round trip when a join is planned, or at each run if it names a temporary table.
