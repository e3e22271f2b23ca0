# Extract in dynamic sql counts as xmin

- **Found by:** An outside test of the fixes, run by a model.
- **How it showed:** `format('SELECT extract(month FROM at) FROM %I', t)` got `0A000`.
- **Cause:** The fix of a computed `xmin` took each `FROM` after `extract` or its like for that call's own.
- **Fix:** Calls that have closed are left out first. One with a string, a `-` or a `/` inside still counts, and is refused.
- **Test:** `sql/extract-in-dynamic-sql-counts-as-xmin.py`.
- **Cost:** None.
