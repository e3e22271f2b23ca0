# A function read the old copy after a regrouping

- **Found by:** An outside test, run by a model.
- **How it showed:** It read a value that was 20 s out of date.
- **Cause:** Its reads were not confirmed, because its transaction had entered the table's group of the time, which was none.
- **Fix:** [The old owner is asked](../departures.md). That goes by the table.
- **Test:** `test/finds/core/function-reads-old-copy-after-regrouping.py` and `work-that-outlasts-a-hand-over.py`.
- **Cost:** None.
