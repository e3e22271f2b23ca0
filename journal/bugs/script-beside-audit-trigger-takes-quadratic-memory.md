# A script beside an audit trigger took quadratic memory

- **Found by:** An outside test of the fixes, run by a model.
- **How it showed:** A string of 1,200 statements and 280 kB took 450 MB in the router.
- **Cause:** [The fix of current_query](audit-trigger-stores-the-routers-query.md) told every store the whole text before each statement.
- **Fix:** A text that the stores have been told is not sent or kept again.
- **Test:** `test/finds/drivers/script-beside-audit-trigger-takes-quadratic-memory.py`.
- **Cost:** Each call of `current_query()` still checks the signature of the whole text.
