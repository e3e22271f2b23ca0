# `pg_settings.source` was the pooled connection's

- **Found by** the project's own records (N27).
- **How it showed.** `source` stayed `default` after a `set_config` that left the value as it was. Under `*` in a view, a start-up option showed as `session`.
- **Cause.** The router gives a connection its settings by `SET`, and works `source` out from the client's own `SET` statements and the values. It rewrites no view.
- **Fix.** A bare `SELECT set_config(...)` counts as a `SET`. A `*` over a view or function that passes those columns on is refused.
- **A later fix.** For a function's call, the connection's own `source` counts, unless the router has set that setting there. If it has, or a `RESET` is in play too, that row's `source` is refused.
- **Left.** By reading, a function that prints a whole row of `pg_settings` is not refused.
- **Test.** `settings-source-is-the-pooled-connections.py`, `settings-source-misses-a-functions-call.py` and `settings-last-as-on-one-postgresql.py`, in `test/finds/sql`.
