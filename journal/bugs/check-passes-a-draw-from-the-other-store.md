# Check passes a draw from the other store

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A recorded `nextval` of the other side's sequence passed.
- **Cause:** The sequence's name was dropped as a value.
- **Fix:** [The statement's record](check-passes-a-statement-that-it-cannot-read-back.md) keeps it.
- **Test:** `operator/check-passes-a-draw-from-the-other-store.py`
- **Cost:** None.
