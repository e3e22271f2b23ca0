# A pooled connection showed through

- **Found by:** An outside reading of the guarantees against the design, by a model.
- **How it showed:** A notification did not have its sender's process id, nor a moved trigger the session's. A login trigger also fired for each pooled connection. `RESET ALL` in a function gave the role's default. A signal to no process gave true.
- **Cause:** Each is PostgreSQL's answer for the store's connection, which is not the session's.
- **Fix:** Before a commit that may notify, the router announces its sender on another connection, which every hub hears first. Moved code calls `cleave.pg_backend_pid()`. A signal's process is looked for first.
  A login trigger that writes is refused unless it spares pooled connections, and so is a `RESET` of an option that no connection can be started with.
- **Test:** `test/finds/sql/pooled-connection-shows-through.py` and `own-notification-and-reset-are-the-sessions.py`.
- **Cost:** One round trip for a commit that may notify, which such commits share. A session that listens had paid two.
- **What failed:** Starting a pooled connection with `event_triggers=off` needs a grant that would let every direct client skip the triggers. Starting all with `synchronous_commit` had to refuse procedures that [work today](reset-all-makes-commit-skip-the-standbys.md).
  A body for `pg_backend_pid()` was not tried, since cleave's own triggers look their locks up by it.
- **What is left:** A login trigger that writes, and was made on a direct connection or before the upgrade, only blocks a move.
