# Check blocks a draw from the groups own sequence

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `check` blocked an insert that spells `nextval` of its table's own sequence.
- **Cause:** The sequence's name was dropped as a value, and taken for a temporary table.
- **Fix:** [The statement's record](check-passes-a-statement-that-it-cannot-read-back.md) keeps it.
- **Test:** `operator/check-blocks-a-draw-from-the-groups-own-sequence.py`
- **Cost:** None.
