# Check misses other temporary relations

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** Six more kinds passed, and got `0A000` after the flip.
- **Cause:** [The fix](check-passes-a-staging-table.md) knows a view that names the group, and `LIKE`. Routers do not analyse a temporary relation's defaults or functions, nor record DDL in `DO`.
- **Fix:** **Still open,** for lack of time. The test is expected to fail.
- **Test:** `operator/check-misses-other-temporary-relations.py`.
- **Cost:** None.
