# A backup that lacked a file counted as whole

- **Found by:** A model, as a sibling of [another](expire-on-a-standby-empties-the-running-backup.md).
- **How it showed:** Points were confirmed and listed on a backup with missing or shortened files, and later backups were built on it.
- **Cause:** pgBackRest's `info` reads only `backup.info`.
- **Fix:** The manifest is compared with the repository's names and sizes. A restore falls back on an earlier backup, and the primary takes a new one.
- **Test:** `operator/backup-that-lacks-a-file-counts-as-whole.py`.
