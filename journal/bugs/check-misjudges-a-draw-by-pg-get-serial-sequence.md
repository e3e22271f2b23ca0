# Check misjudges a draw by pg get serial sequence

- **Found by:** An outside test of the fixes to moves, run by a model.
- **How it showed:** [Two fixed bugs](check-passes-a-draw-from-the-other-store.md) remained for this spelling.
- **Cause:** The record dropped that function's arguments.
- **Fix:** It keeps them.
- **Test:** `operator/check-misjudges-a-draw-by-pg-get-serial-sequence.py`
- **Cost:** None.
