# Inserts fail for sequence named by text

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** `check` blocked nothing, and every insert got `0A000` after the flip.
- **Cause:** A group's sequences were found by `pg_depend` alone, which has nothing for such a default.
- **Fix:** A declaration, and the start of a move, also read the defaults (`cleave.named_sequences`). If a table outside the group uses such a
  sequence too, the move is refused with both names.
- **Test:** `test/finds/moves/inserts-fail-for-sequence-named-by-text.py`.
- **Cost:** None.
