# A backup with an indexed materialized view did not restore

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The view's index came before the view.
- **Cause.** To keep indexes in order of age, all were lifted to the place of the first.
- **Fix.** Only the indexes of one table are ordered among themselves.
- **Test.** `test/finds/operator/backup-with-indexed-matview-does-not-restore.py`, which fails at 4c74281.
- **Cost.** None.
