# A cancel is missed while the router waits (open)

- **Found by** reading [the fix for joins](cancel-is-missed-while-a-join-fetches.md), by a model.
- **How it shows.** A function's `pg_cancel_backend` does not stop a statement that waits for a store which is down. It gets `40001` after 10 s.
- **Cause.** The session's connection to the first store is idle then, and PostgreSQL drops a cancel of an idle backend.
- **Fix.** None has been tried. That connection would have to sleep during each of the router's own waits.
- **Test.** `test/finds/clients/cancel-is-missed-while-the-router-waits.py`, which is expected to fail.
