# A role's new default stops its open sessions

- **Found by:** An outside test that changed roles' defaults under open sessions, beside one PostgreSQL.
- **Showed as:** After `ALTER ROLE loader SET session_replication_role = replica`, or its `RESET`, that role's open sessions got `42501` for every statement. Nothing had moved.
- **Cause:** `NoteDefaults` makes the old default a setting of the session's own. A pooled connection is given that as the login, which may not set it.
- **Fix:** Open.
- **Test:** `test/finds/access/new-default-of-a-role-stops-its-open-sessions.py`
