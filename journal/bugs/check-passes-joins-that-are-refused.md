# Check passes joins that are refused

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `check` called a recorded `GROUP BY` beside a `json` column, and a delete by `ctid`, kept. After the flip each got `0A000`.
- **Cause:** It asked only for the refusals that come before views are opened and fetches planned.
- **Fix:** It reads the statement as a router would, with all its tables fetched. The statements are still refused.
- **What failed:** At first, a failure to print the statement with parameters counted as a refusal. `TestRandomForeignKeys` found that.
- **Test:** `operator/check-passes-joins-that-are-refused.py`
- **Cost:** It also blocks such a statement if it only ever runs alone, where it may work.
