# A version in xmin was refused beside an audit trigger

- **Found by:** An outside test of the fixes, run by a model.
- **How it showed:** `UPDATE ... WHERE xmin = $1` got `0A000` after a flip if a trigger stored `txid_current()`.
- **Cause:** [A fix](own-rows-xmin-is-not-the-transactions-id.md) refused any `xmin` beside any use of the id.
- **Fix:** An id that only triggers and defaults ask for does not count against the query's own `xmin`.
- **Test:** `test/finds/drivers/xmin-version-is-refused-beside-audit-trigger.py`.
- **Cost:** None.
