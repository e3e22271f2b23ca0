# A function's new table had cleave.now() in the first store

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** Every later backup succeeded and did not restore.
- **Cause.** In a new store cleave rewrites `now()` in functions, and that text was repeated in the first store.
- **Fix.** `cleave.take_hidden_ddl` undoes the rewriting. [The upgrade](upgrade-trusts-a-damaged-copy.md) mends what was there.
- **Test.** `test/finds/tools/backup-does-not-restore-after-function-makes-table.py`, which fails at 4c74281.
- **Cost.** None.
