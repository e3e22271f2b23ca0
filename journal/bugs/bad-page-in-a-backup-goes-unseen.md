# A bad page in a backup went unseen

- **Found by:** A reading of pgBackRest's source, by a model.
- **How it showed:** Nothing warned, and the restored table failed with `XX001` although an earlier backup had the page whole.
- **Cause:** pgBackRest's warnings were dropped, and `error` in its `info` was not read.
- **Fix:** `status` warns, nothing expires, and a restore prefers the last backup with no such page. If there is none it goes on with a warning, since the other pages are worth having.
- **Test:** `operator/bad-page-in-a-backup-goes-unseen.py`.
