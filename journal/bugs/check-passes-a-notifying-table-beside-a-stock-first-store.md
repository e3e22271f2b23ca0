# Check passes a notifying table beside a stock first store

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** After the flip, every insert into a table with a default of `txid_current()` and a trigger that notifies got `0A000`.
- **Cause:** The first store gives the id and so joins the commit, but `check` counted only the stores of tables.
- **Fix:** A transaction's record says whether it takes such a number.
- **Test:** `operator/check-passes-a-notifying-table-beside-a-stock-first-store.py`
- **Cost:** None.
