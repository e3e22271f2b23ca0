# A damaged backup counted towards retention

- **Found by:** A review of the manual, by a model.
- **Showed as:** The sound one before it expired, and a listed point did not restore.
- **Cause:** pgBackRest counts any backup, and cleave went by names and sizes.
- **Fix:** [One way to expire](../expiry.md) reads what stays, and a restore falls back on an earlier backup.
- **Cost:** Each expiry of a backup reads the whole stanza.
- **Test:** `operator/damaged-backup-counts-towards-retention.py`.
