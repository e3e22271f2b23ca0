# A SIGINT is lost between a join's fetches (open)

- **Found by** a reading of the code, by a model.
- **How it shows.** `kill -INT` of the process that `pg_backend_pid()` names does nothing while the join works in another store. The join goes on, and answers rightly.
- **Cause.** That process is idle then. PostgreSQL clears such a cancel before it runs the next message, and keeps no trace of it.
- **What failed.** Putting that process to sleep between fetches was built earlier. It [left gaps](direct-cancel-missed-at-a-statements-start.md), and [broke sessions](join-after-pg-backend-pid-breaks-its-session.md).
- **Not built.** Running the join on another process would lose the session's locks, temporary tables and uncommitted rows. A `COPY FROM STDIN` that is left open keeps a cancel pending, but a read-only transaction cannot run one.
- **Test.** `test/finds/sql/sigint-is-lost-between-fetches.py`, which is expected to fail.
