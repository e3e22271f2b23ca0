# Login triggers were skipped

- **Found by** the project's own records.
- **How it showed.** A trigger fired for each pooled connection, and what it set was lost.
- **Cause.** A login opened no connection.
- **Fix.** If the database has one, each login connects to the first store, and takes the settings that it finds there. The other stores have them disabled.
- **Test.** `test/finds/access/login-trigger-is-skipped.py`.
- **Cost.** A connection for each login, and none while the first store is down.
- **Also.** Testing this showed that a trigger which reads a table had made every connection to another store fail.
