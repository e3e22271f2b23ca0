# Check passed a staging table

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** An insert into a temporary table `LIKE` the moved one, with its defaults, and a temporary view of it passed. Both got `0A000` after the flip.
- **Cause:** `check` knows neither the defaults nor the queries of temporary relations.
- **Fix:** It judges the statement that makes one, if that has run five times, and blocks the flip.
- **Test:** `operator/check-passes-a-staging-table.py`.
- **Cost:** A staging table whose inserts all give their ids is blocked too, and needs `--force`.
