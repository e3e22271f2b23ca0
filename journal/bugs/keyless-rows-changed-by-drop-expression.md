# Keyless rows changed by drop expression

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** A new row lost a value, and a deleted row came back.
- **Cause:** The outbox had NULL for a generated column, which was taken for its value once the column was a plain one.
- **Fix:** The outbox has the values of stored generated columns too.
- **Test:** `test/finds/moves/keyless-rows-changed-by-drop-expression.py`.
- **Cost:** A longer outbox entry for such tables.
