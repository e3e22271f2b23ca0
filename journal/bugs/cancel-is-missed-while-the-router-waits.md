# A cancel was missed while the router waited

- **Found by:** reading [the fix for joins](cancel-is-missed-while-a-join-fetches.md), by a model.
- **How it showed:** A function's `pg_cancel_backend` did not stop a statement that waited for a store which was down. It got `40001` after 10 s.
- **Cause:** The session's connection to the first store was idle then, and PostgreSQL drops a cancel of an idle backend.
- **Fix:** That connection sleeps once a statement has waited 10 ms for its tables' stores or for a flip.
- **Test:** `test/finds/clients/cancel-is-missed-while-the-router-waits.py`.
- **Cost:** A timer for each statement of a session that has asked for `pg_backend_pid()`.
