# Check passes a recorded truncate

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A reload that truncates a parent with its moving child got `0A000` from the flip until `finish`.
- **Cause:** `check` had no rule for it.
- **Fix:** It blocks the flip.
- **Test:** `operator/check-passes-a-recorded-truncate.py`
- **Cost:** None.
