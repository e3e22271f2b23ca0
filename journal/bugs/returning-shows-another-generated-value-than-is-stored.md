# Returning shows another generated value than is stored

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** `RETURNING` showed `JOSé`, and the row had `JOSÉ`.
- **Cause:** A value kept its own collation unless its column named one.
- **Fix:** Each value gets its column's collation.
- **Cost:** An update of an order's own row runs at once if the table has a column with another collation.
- **Test:** `test/finds/hot/returning-shows-another-generated-value-than-is-stored.py`.
