# An old list of backups hid the last point

- **Found by:** A review of the manual, by a model.
- **Showed as:** A confirmed point could not be restored, though all its files were there.
- **Cause:** A paused `backup` writes back the list that it read.
- **Fix:** [Its readers mend it](../expiry.md#an-old-list).
- **Cost:** `list` and `restore` may then write that one file of the old archive.
- **Test:** `operator/old-list-of-backups-hides-the-last-point.py`.
