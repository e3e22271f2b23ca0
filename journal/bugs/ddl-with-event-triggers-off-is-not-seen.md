# A statement in one store missed DDL that ran with event triggers off

- **Found by:** A reading of the code, by a model.
- **How it showed:** For some seconds a session lost the setting that a new trigger had made. And once a unique index had gone, a read by its key still skipped
  the barrier, and missed a second row of a commit that it had seen elsewhere.
- **Cause:** Only a coordinator's poll looked for such DDL, and not for indexes.
- **Fix:** DDL that defines anything writes `pg_depend`. That catalog got a hash index whose function refused the write while `event_triggers` is off, as routers already did. [A wider refusal](rename-or-drop-with-event-triggers-off-is-not-seen.md) has replaced that index.
  A drop writes no row, so an optimistic read also asks whether its index is still there. The planner folds that, once for each plan.
- **Not chosen:** A check in each write's pipeline would be a second prepared statement for each table and connection. It would also miss replaced functions, and all DDL later than a `REPEATABLE READ` snapshot.
  The hash function cannot note a stray in place of refusing, since a write in the middle of a command would show the backend a half-made table.
- **Test:** `test/finds/teams/ddl-with-event-triggers-off-is-not-seen.py`.
- **Later (N16):** [Disabling cleave's own event triggers](unwatched-triggers-setting-is-lost.md).
