# A setting that was made under a role stops its session

- **Found by:** An outside test that played random settings and roles against one PostgreSQL.
- **Showed as:** After `SET ROLE admin; SET session_replication_role = replica`, every statement got `42501`, until `DISCARD ALL`. So it did after a `SECURITY DEFINER` function had left that setting. Nothing had moved.
- **Cause:** A pooled connection takes the session's settings as the login, and its role last. The `SET` had been judged with other rights.
- **Fix:** Open.
- **Test:** `test/finds/access/setting-made-under-a-role-stops-its-session.py`
