# Random value drawn twice in rehearsal

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** Two columns that a trigger had made equal differed.
- **Cause:** An image of a row holds expressions, which were pasted into each use.
- **Fix:** Only an insert's own values may call a volatile function. They are evaluated once.
- **Test:** `test/finds/hot/random-value-drawn-twice-in-rehearsal.py`.
- **Cost:** An update that calls one runs at once.
