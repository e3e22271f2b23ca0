# A second repository never got a backup

- **Found by:** An outside test, by a model.
- **How it showed:** It had the log and the points, and could restore none.
- **Cause:** `backup` goes to the first repository unless it is told otherwise, and every check was content with one.
- **Fix:** Backups, gaps, a standby's log and a point's proof are each judged for every repository.
- **Test:** `operator/second-repository-never-gets-a-backup.py`.
