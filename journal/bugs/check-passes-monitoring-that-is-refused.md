# Check passes monitoring that is refused

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Reads of `pg_sequences`, and of a view of statistics, passed.
- **Cause:** They name no table, and so were not recorded.
- **Fix:** They are recorded, and block the flip once they have run five times.
- **Test:** `operator/check-passes-monitoring-that-is-refused.py`
- **Cost:** None.
