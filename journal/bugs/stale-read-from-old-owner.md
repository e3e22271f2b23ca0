# A transaction went on reading the old owner

- **Found by** an outside test that recorded requests under faults, run by a model.
- **How it showed.** After a flip that passed a paused router, prepared reads missed acknowledged writes, and an orphan was committed.
- **Cause.** The transaction kept the store of a group that it had entered, and its cached plans escaped the read guard.
- **Fix.** It gets 40001 once the router knows that the group has moved. Each read and key check in a transaction also asks the store, in the same pipeline, whether it has handed the group over.
- **Test.** `test/finds/record/stale-read-from-old-owner.py`.
- **Cost.** One small query for each read of a grouped table inside a transaction.
