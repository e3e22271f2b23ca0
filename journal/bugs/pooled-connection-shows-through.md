# A pooled connection shows through in three answers (partly open)

- **Found by:** An outside reading of the guarantees against the design, by a model.
- **How it showed:** A notification did not have its sender's process id. A login trigger also fires for each pooled connection. `RESET synchronous_commit` in a function gave the role's default.
- **Cause:** Each is PostgreSQL's answer for the store's connection, which is not the session's.
- **Fix:** A session that listens claims its connection's notifications around its commit, and the hub hears the store out before and after. So it knows its own, which is the use that PostgreSQL's manual gives. Connections are started with `synchronous_commit` if code resets it by name. A procedure that commits, or a held cursor, is refused a reset to a weak value. That also closed a hole: `RESET ALL` under a role's default of `off` made a procedure's commits wait for no standby.
- **Test:** `test/finds/sql/own-notification-and-reset-are-the-sessions.py`. The rest is `test/finds/sql/pooled-connection-shows-through.py`, which is expected to fail.
- **Cost:** Two round trips for a commit that may notify, if its session listens.
- **What failed:** Starting connections with `synchronous_commit` for `RESET ALL` too was written, and had to refuse procedures that [work today](reset-all-makes-commit-skip-the-standbys.md). Starting a pooled connection with `event_triggers=off` was run on 18: any role but a superuser gets "permission denied", and granting that would let every client skip the triggers. A claim serves one router. For all, the sender would have to mark its transaction with a notification, after which a store cannot prepare; that was not written.
