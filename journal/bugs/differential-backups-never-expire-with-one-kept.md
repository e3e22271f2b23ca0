# Differential backups never expired with one kept

- **Found by:** A tester of the latest fixes, a model.
- **Showed as:** Each new one read the whole stanza, and left the one before.
- **Cause:** [Keeping the backup that a restore would take](two-expiries-at-once-remove-every-backup.md) caused it. The full backup restored the last point too, so no new point was taken.
- **Fix:** One is taken if a backup has ended since, before anything is read.
- **Test:** `operator/differential-backups-never-expire-with-one-kept.py`.
