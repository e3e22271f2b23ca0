# Code counts one store's sessions

- **Found by** a model, in reading the fix of [its kind](../dynamic-reads.md).
- **How it showed.** A moved table's function that also called `pg_backend_pid()` found no session idle in a transaction, while one was.
- **Cause.** A query that named only `state` and `datname` was taken to be harmless.
- **Fix.** Any look at `pg_stat_activity` that is not tied to the session's own process is refused outside the first store. One case of `pid-passed-on-to-the-views.py` was right only by luck, and now expects that.
- **Test.** `test/finds/sql/code-counts-one-stores-sessions.py`.
