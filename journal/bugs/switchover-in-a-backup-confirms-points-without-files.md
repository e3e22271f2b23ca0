# A switchover in a backup left points without files

- **Found by:** An outside test, by a model.
- **How it showed:** Confirmed and listed points did not restore.
- **Cause:** The old primary's backup went on. The new primary's removed its files, since pgBackRest's lock is each machine's own, and it was listed all the same.
- **Fix:** [One holder](../one-holder.md): a backup ends with its term, and counts only if its files are there.
- **Test:** `operator/switchover-in-a-backup-confirms-points-without-files.py`.
