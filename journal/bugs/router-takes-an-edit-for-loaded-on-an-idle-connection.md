# A router took an edit of `pg_hba.conf` for loaded

- **Found by** an outside test of [the last fix](router-admits-by-rules-that-are-not-loaded.md), run by a model.
- **How it showed.** After a reload and then an edit, it admitted an address that the server rejects, even under a superuser.
- **Cause.** An idle backend takes a reload at its next query, and `pg_conf_load_time()` gives that time.
- **Fix.** When a pooled connection tells of a reload, a new one is asked for the server's own time.
- **Cost.** A login to the first store after each reload.
- **Test.** `access/router-takes-an-edit-for-loaded-on-an-idle-connection.py`.
