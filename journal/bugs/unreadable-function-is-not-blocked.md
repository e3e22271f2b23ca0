# A function that routers cannot parse did not block a move

- **Found by:** an outside test of clients and SQL, run by a model.
- **How it showed:** A function with PostgreSQL 18's `RETURNING WITH (OLD AS ...)` got 0A000 on every call once its table had moved.
- **Cause:** Routers see no tables in it, so it runs in its caller's store. `check` listed it only as a cost, with dynamic SQL.
- **Fix:** `check` takes each word of such a body for the name of a table, view, sequence or function. It blocks the move if that parts them from the first store or, for a trigger's function, from the trigger's table.
- **Test:** `test/finds/moves/unreadable-function-is-not-blocked.py`.
- **Cost:** A column that is named like a table blocks too, and so does a function that only the group's own triggers call. To route by those words was rejected, as it would refuse calls that work today.
