# A pooled connection shows through in three answers (open)

- **Found by:** An outside reading of the guarantees against the design, by a model. The manual listed these as differences, and not as bugs.
- **How it shows:** A listener's own notification does not have its process id. A login trigger also fires for each pooled connection. `RESET synchronous_commit` in a function gives the role's default.
- **Cause:** Each is PostgreSQL's answer for the store's connection, which is not the session's.
- **Fix:** None, and no code was tried. The sender could mark its notifications with one more of its own, but a store that has notified cannot prepare, and a router knows only that it may have.
  The stamp that follows a commit comes too late for a listener that is not kept waiting. Only a superuser may start a connection with `event_triggers` off.
- **Test:** `test/finds/sql/pooled-connection-shows-through.py`, which is expected to fail.
