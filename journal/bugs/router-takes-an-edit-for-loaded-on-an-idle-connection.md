# A router takes an edit for loaded on an idle connection

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** Even if cleave's user is a superuser, a router can go by an edit of an external store's `pg_hba.conf` that follows a reload and is not loaded, and admit an address that the server rejects.
- **Cause:** `pg_conf_load_time()` is when the pooled backend took the reload, which an idle one does only at its next query.
- **Fix:** open.
- **Test:** `test/finds/access/router-takes-an-edit-for-loaded-on-an-idle-connection.py`.
