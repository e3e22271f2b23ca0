# A restore lent no path to some functions

- **Found by** an outside test of the fixes to backups, run by a model.
- **How it showed.** It stopped at a view's index or a range type, and left views empty that use an aggregate, a policy or `crosstab`.
- **Cause.** [Emptying the path](../backup.md#the-order-and-the-path) caused it: only direct calls were listed.
- **Fix.** Every function that something depends on counts, but for what a restore never runs. A refresh has the database's path, unless a view's strings have a name of several schemas.
- **Test.** `test/finds/backup/restore-lends-no-path-to-some-functions.py`.
