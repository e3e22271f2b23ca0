# READ ONLY outlasted its savepoint

- **Found by** an outside test of SQL and sessions, run by a model.
- **How it showed.** A write after `RELEASE` got 25006 in a store that had joined later.
- **Cause.** The log of what such a store must run kept the `SET TRANSACTION`.
- **Fix.** `RELEASE` drops it.
- **Test.** `test/finds/sql/read-only-outlasts-its-savepoint.py`.
- **Cost.** None.
