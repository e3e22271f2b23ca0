# Word now in a text gets the rehearsal's time

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A transaction stored two times.
- **Cause:** A cast from text in a default, or of a parameter, read `'now'` in the rehearsal's transaction.
- **Fix:** [A store resolves each statement](../resolved.md), and only listed objects are deferred. No listed cast makes a time of a text.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/word-now-in-a-text-gets-the-rehearsals-time.py`.
