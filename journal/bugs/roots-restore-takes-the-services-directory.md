# Root's restore took the service's directory

- **Found by:** An outside test's lead, by a model.
- **Showed as:** The node's files belonged to `postgres`, and its unit runs as `cleave`.
- **Cause:** Root runs PostgreSQL's programs as `postgres`.
- **Fix:** `restore`, and the commands of `cleave pgbackrest` that write, refuse a directory of another user.
- **Test:** `operator/roots-restore-takes-the-services-directory.py`.
