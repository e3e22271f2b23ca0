# Trial passes reads that will be refused

- **Found by:** An outside test of the teams' commands, run by a model.
- **How it showed:** `cleave trial` exited 0 for a `SERIALIZABLE` join, and for one that reads `tableoid`. Both were refused after the flip.
- **Cause:** It judged only what it could time.
- **Fix:** It also asks `check` what would be refused.
- **Test:** `teams/trial-passes-reads-that-will-be-refused.py`
- **Cost:** None.
