# Routers missed a renaming or a drop that ran with event triggers off

- **Found by:** A reading of [the earlier fix](ddl-with-event-triggers-off-is-not-seen.md), by a model.
- **How it showed:** A superuser renamed a table or a function, dropped a table that hid another on the path, or switched a rule or row security on. A session then lost the setting that the exposed code made.
- **Cause:** Only new rows of `pg_depend` and switched triggers were refused.
- **Fix:** Every write to a catalog of definitions is refused while `event_triggers` is off. One of each catalog's own indexes has a predicate that folds to true or raises, and PostgreSQL
  folds it anew for each insert and update. A drop opens no index for writing, but searches `pg_init_privs`, whose index now compares by a function that raises.
- **Not chosen:** More hash indexes. They miss heap-only updates, and a running backend never reloads the list of indexes of `pg_class`, `pg_attribute`, `pg_proc` or `pg_type`.
- **Test:** `test/finds/teams/rename-or-drop-with-event-triggers-off-is-not-seen.py`.
- **Cost:** From version 17, a setting is read for each write to a catalog and each plan on one, and about ten times for each dropped object. `TRUNCATE` and `REINDEX` are refused too while the setting is off.
