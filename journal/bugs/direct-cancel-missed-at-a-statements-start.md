# A cancel from a function or a direct connection was missed

- **Found by** the project's own records.
- **How it showed.** A statement in another store went on if the cancel came in its first 20 ms, or if it wrote and read the first store too.
- **Cause.** Such a cancel goes to the session's connection to the first store. That began to sleep only after 20 ms, and PostgreSQL drops a cancel that finds a backend idle.
- **Fix.** The statement is sent only once that connection has said that it sleeps, which it also does while another store evaluates a join. It is woken by a query, and catches the cancel, so that costs no process and no line in the log.
  The sleep could also take a `REPEATABLE READ` transaction's snapshot early, during a `LOCK`. It is left out there.
- **Test.** "signals" in `TestSessionsKeepTheirOwnState`.
- **Cost.** A session that has called `pg_backend_pid()` makes one more round trip to the first store for each statement elsewhere.
- **A later fix (N26).** It was also idle for as long as a statement waited for its cut, and now sleeps then too. See `test/finds/sql/direct-cancel-is-lost-during-a-cut.py`.
- **No difference.** In the first 10 ms of a wait for a store, nothing of the statement has reached any. PostgreSQL likewise drops a cancel that overtakes its statement on the network.
- **The last gaps** lay between a join's fetches (`direct-cancel-is-lost-between-fetches.py`). A second process now sleeps for the whole join, and `pg_cancel_backend` has a body that signals it too.
  It also watches for the end of the first, so `pg_terminate_backend` needs none. A `SIGINT` from the operating system is not passed on.
