# Returned columns lose their tables

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** Another store's column in `RETURNING`, or beside a function's `*`, is described with no table.
- **Cause:** [The fix for joins](joined-columns-lose-their-tables.md) worked the columns out in the router, and only for a `SELECT` whose columns it could count.
- **Fix:** A store describes the client's own statement, and the router copies the tables from that. A cursor keeps them for its `FETCH`.
- **What failed:** At first one of the join's own stores did so after DDL in the transaction too, and a new column had no table. An outside test of the fix found that.
- **Test:** `sql/returned-columns-lose-their-tables.py` and `sql/join-in-a-migration-loses-a-columns-table.py`.
- **Cost:** A round trip when a join is planned, or at each run if it names a temporary table.
