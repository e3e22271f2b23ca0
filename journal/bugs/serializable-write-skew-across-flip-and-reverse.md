# SERIALIZABLE committed a write skew across a flip and its reversal

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** A serialization anomaly, with no fault.
- **Cause:** The relay's writes meet no predicate lock.
- **Fix:** A `SERIALIZABLE` writer fails at its commit if a group that it has read has another epoch, and the store checks that too.
- **Test:** `test/finds/drivers/serializable-write-skew-across-flip-and-reverse.py`
- **Cost:** Such a transaction gets `40001` after a flip.
- **What failed:** With the flip's new wait for row and table locks, the script's flip never came, because a predicate lock counted as one. It no longer does.
