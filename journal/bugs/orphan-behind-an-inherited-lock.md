# A cascade left an orphan that its transaction had locked

- **Found by** an outside test of the core, run by a model.
- **How it showed.** At `REPEATABLE READ`, a transaction added a line to an order, another updated that order, and the first deleted its customer. The order stayed.
- **Cause.** A row's new version inherits `FOR KEY SHARE`. The search for new children took the transaction's id in `xmax` for its own delete.
- **Fix.** That search tries `FOR SHARE SKIP LOCKED` on such a row, which only a real change stops.
- **Test.** `test/finds/record/orphan-when-cascade-passes-a-child-that-it-has-locked.py`.
- **Cost.** Two lookups for each removed child that is younger than the oldest transaction open at the snapshot.
- **What failed.** The lock got `25006` under a read-only default: `cascade-fails-under-a-read-only-default.py`.
