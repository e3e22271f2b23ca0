# Returned columns lose their tables

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** Another store's column in `RETURNING`, or beside a function's `*`, is described with no table.
- **Cause:** [The fix for joins](joined-columns-lose-their-tables.md) does not reach those.
- **Fix:** **Still open,** and not tried.
- **Test:** `sql/returned-columns-lose-their-tables.py` is expected to fail.
- **Cost:** None.
