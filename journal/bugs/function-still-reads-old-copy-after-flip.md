# A function still read the old copy after a flip

- **Found by:** An outside test of the fixes, run by a model.
- **Showed as:** Half of a transfer was seen through a cursor `WITH HOLD`, a function's cursor, a temporary view and a function's own error.
- **Cause:** [The first fix](running-function-reads-old-copy-after-flip.md) confirmed only a statement that had succeeded, and whose plan showed the
  tables.
- **Fix:** That entry has it.
- **Test:** `test/finds/stores/running-function-reads-old-copy-after-flip.py`
- **Cost:** A flip waits for such a cursor `WITH HOLD`. During a move, a statement with temporary relations takes two more queries.
