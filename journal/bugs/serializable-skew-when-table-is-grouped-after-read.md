# `SERIALIZABLE` let write skew pass for a table that was grouped after it was read

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** Two transactions committed an order that no serial run gives.
- **Cause:** The router noted groups, and the table had none.
- **Fix:** [It notes tables](serializable-misses-a-table-that-it-read.md).
- **Test:** `test/finds/drivers/serializable-write-skew-across-flip-and-reverse.py`
- **Cost:** See that entry.
