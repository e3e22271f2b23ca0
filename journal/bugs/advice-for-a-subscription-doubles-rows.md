# The advice for a subscription doubled rows

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** Made anew from the same slot, as `check` advised, it applied its last transactions again.
- **Cause:** A worker that is disabled sends no last report. The true position is in its origin, which stayed in the old store.
- **Fix:** The advice and the manual carry that position over.
- **Test:** `test/finds/moves/advice-for-a-subscription-doubles-rows.py`.
