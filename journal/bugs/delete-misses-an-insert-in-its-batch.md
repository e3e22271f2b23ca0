# A delete missed the insert of an order in its own batch

- **Found by:** Two orders of one hot row, each of which emptied one cart and added to the other's.
- **Showed as:** Both got `DELETE 0`, and both committed.
- **Cause:** Orders that only delete from a table may share a batch. A deferred insert that ran just before the commit was no longer pending, and was not counted as a write either.
- **Fix:** Such a statement is noted as any other that runs.
- **Test:** `test/finds/hot/upserts-and-deletes-follow-a-deferred-update.py`.
