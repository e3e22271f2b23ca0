# A superuser's setting fails a transaction in its second store

- **Found by:** An outside test that played random settings and roles against one PostgreSQL.
- **Showed as:** `42501` in another store, or at `COMMIT`, after a `SECURITY DEFINER` function had run `SET LOCAL session_replication_role`. A function that only set a tenant did the same, if the session had a superuser's setting and then `SET ROLE`.
- **Cause:** `LearnSettings` logs every setting that it reads back, changed or not. The other participants repeat those under the present role.
- **Fix:** Open.
- **Test:** `test/finds/sql/superusers-setting-fails-in-a-second-store.py`
