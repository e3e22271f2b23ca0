# Writes fail for column named begin

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** From the start of the move, writes failed with `42703`.
- **Cause:** The capture function named fields with `quote_ident`, which knows only SQL's reserved words.
- **Fix:** It always quotes them.
- **Test:** `test/finds/moves/writes-fail-for-column-named-begin.py`.
- **Cost:** None.
