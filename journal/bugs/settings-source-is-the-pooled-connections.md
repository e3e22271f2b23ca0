# `pg_settings.source` can be the pooled connection's (open)

- **Found by** the project's own records (N27).
- **How it shows.** `source` stays `default` after a `set_config` that leaves the value as it was. Under `*` in a view, a start-up option shows as `session`.
- **Cause.** The router gives a connection its settings by `SET`, and works `source` out from the client's own `SET` statements and the values. It rewrites no view.
- **Fix.** None has been tried. A refusal of every `*` near a function that reads `pg_settings` would hit ordinary queries under a policy.
- **Test.** `test/finds/sql/settings-source-is-the-pooled-connections.py`, which is expected to fail.
