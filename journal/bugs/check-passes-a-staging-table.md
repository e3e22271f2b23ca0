# Check passes a staging table

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** An insert into a temporary table `LIKE` the moved one, with its defaults, and a temporary view of it passed. Both got `0A000` after the flip.
- **Cause:** `check` knows neither the defaults nor the queries of temporary relations.
- **Fix:** **Still open,** and not tried.
- **Test:** `operator/check-passes-a-staging-table.py` is expected to fail.
- **Cost:** None.
