# `pg_settings.source` was the pooled connection's (open in part)

- **Found by** the project's own records (N27).
- **How it showed.** `source` stayed `default` after a `set_config` that left the value as it was. Under `*` in a view, a start-up option showed as `session`.
- **Cause.** The router gives a connection its settings by `SET`, and works `source` out from the client's own `SET` statements and the values. It rewrites no view.
- **Fix.** A bare `SELECT set_config(...)` counts as a `SET`. A `*` over a view or function that passes those columns on is refused.
- **Left.** Any other `set_config` of the same value. Only the connection knows whether that ran, and it cannot tell the router's `SET` from the client's. By reading, a function that prints a whole row of `pg_settings` is not refused.
- **Test.** `settings-source-is-the-pooled-connections.py` in `test/finds/sql`. `settings-source-misses-a-functions-call.py` is expected to fail.
