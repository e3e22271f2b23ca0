# Functions with keywords stop the router

- **Found by:** An outside test of the fixes, run by a model.
- **How it showed:** With 200 long functions that have `CURRENT_DATE`, statements failed while the router read the schema.
- **Cause:** [A fix](select-into-reads-its-stores-own-time.md) had the catalog run `cleave.shared`, which is quadratic, on each.
- **Fix:** It asks only of a function that has a keyword in an unusual place.
- **Test:** `sql/functions-with-keywords-stop-the-router.py`.
- **Cost:** Hundreds of long functions of that rare kind would still be slow to read.
