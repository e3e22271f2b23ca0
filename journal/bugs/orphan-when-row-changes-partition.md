# An orphan was committed when a row changed partition

- **Found by:** An outside test of SQL, run by a model.
- **Showed as:** A lone `UPDATE` got `23503`, and its row stayed.
- **Cause:** The plan showed no key, so the statement committed in its own pipeline.
- **Fix:** No write commits in its own pipeline, and key triggers fail inside `COMMIT` and `PREPARE`. See [the commit as a step](../commit-step.md).
- **Test:** `test/finds/sql/orphan-when-row-changes-partition.py`
- **Cost:** A round trip for each lone write.
