# Rows were lost when a key changed its case

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** A flip left as few as 4 of 20,000 rows, under a case-insensitive unique index on an ordinary column.
- **Cause:** A key counted as exact by its column's collation, though rows are matched by its index's. The new key's piece updated the old row, and the old key's piece deleted it.
- **Fix:** A key is exact only if the index has the type's own equality and both collations are deterministic. Keys are compared with the index's operand type and collation. Each piece now checks its rows: see [proofs](../proofs.md#nothing-is-trusted-unseen).
- **Cost:** Both stores read each relayed row once more, and a large batch takes about 1.5 times as long.
- **Test:** `test/finds/moves/rows-lost-when-a-key-changes-case.py`, `TestAnyTableArrivesByteForByte` and `TestAMistakeOfTheRelayStopsTheFlip`.
