# An expiry on a standby emptied the running backup

- **Found by:** An outside test, by a model.
- **How it showed:** Confirmed points did not restore.
- **Cause:** `expire` removes any unfinished backup, and a standby's machine does not see the primary's lock.
- **Fix:** [One holder](../one-holder.md): `cleave pgbackrest` runs it only for a primary. One that is run past cleave costs a backup, and no confirmed point.
- **Test:** `operator/expire-on-a-standby-empties-the-running-backup.py`.
