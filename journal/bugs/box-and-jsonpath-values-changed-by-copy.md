# Boxes and jsonpath values were changed by the copy

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** An extent no longer covered its point, and a path gave -30 for 30. Verification said equal.
- **Cause:** The text of every type was trusted but for three, and verification hashed the same text.
- **Fix:** Only listed types are trusted, and other values are read back first, in a join too. `check` blocks boxes, and tries values. See [proofs](../proofs.md#nothing-is-trusted-unseen).
- **Cost:** A function call for each value of an unlisted type, and such tables travel as text. No PostGIS box can be moved or fetched by a join, even one that would print exactly.
- **Test:** `test/finds/moves/box-and-jsonpath-values-changed-by-copy.py`, `random-tables-arrive-whole.py` and `TestAValueThatWouldChangeStopsTheRelay`.
