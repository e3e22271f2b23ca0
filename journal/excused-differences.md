# Which differences does the manual still excuse?

A model went through `sessions.md`, `sql.md` and `guarantees.md`, by reading. [The second reading](second-reading.md) has settled the rest. Nobody else has checked these.
Everything else that those pages list is an error that applies nothing.

| Difference | Outcome |
| --- | --- |
| `cleave.barrier = off` gave up P6, as did loans | Fixed earlier: the setting does nothing, and loans are gone. |
| `statement_timestamp()` in a procedure that commits | [Fixed](bugs/procedures-first-statement-has-two-times.md), but for the cases named there. |
| DDL with cleave's event triggers disabled | [Noticed, or refused](bugs/unwatched-triggers-setting-is-lost.md). |
| A login trigger that writes | [Works](bugs/direct-login-trigger-shuts-routers-out.md). A router still refuses to create one, and it blocks moves. |
| Extra `40001` from the clock | [Fixed](bugs/crowd-loses-the-first-stores-time.md) where the schema shows the need. Otherwise **open**. |
| `synchronous_commit` changes nothing | No difference. `off` allows a commit to be lost and never promises that, so a slow or lucky PostgreSQL gives the same answers. |
| Gaps in sequences after a failed pipeline | No difference. Another session's rollback leaves the same gap, and no client can tell whose it is. |
| `now()` is some milliseconds after `BEGIN`, or by another machine's clock | No fix on stock PostgreSQL for code that reads a store's own time, which nothing can set. It can be up to 100 ms after a client's pause. |
| `current_query()` and `statement_timestamp()` until cleave's user is a superuser | Only a superuser can give a built-in function a body. A refusal is possible and untried, so this is **open**, as is `current_query()` in a procedure that commits. |
| A driver's process id is in no view; `pg_stats` has arrays of `text`; cleave's triggers show in the catalogs | **Open**, and not tried. The first would take a connection for each session. |
| `pg_stat_statements`, and `pg_stat_activity` in a function, describe one store | **Open**, and not tried. |
