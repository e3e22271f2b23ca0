# A trigger's setting was lost after cleave's event triggers were disabled

- **Found by:** The project's own records (N16).
- **How it showed:** For some seconds, sessions lost the setting of a trigger that a superuser had made meanwhile.
- **Cause:** No event trigger fires for `ALTER EVENT TRIGGER`, so only a poll found the DDL.
- **Fix:** An index of `pg_event_trigger` has a predicate that notes a stray. At the commit that tells the routers, as other direct DDL does, or refuses to leave the triggers disabled.
- **Not chosen:** Reading that catalog after every statement.
- **Left:** Dropping cleave's event triggers, which changes its schema and ends its promises.
- **Test:** `sql/unwatched-triggers-setting-is-lost.py`.
- **Cost:** A direct client's plan on `pg_event_trigger` reads `pg_locks`.
