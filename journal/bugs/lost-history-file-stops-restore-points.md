# A lost history file stopped restore points

- **Found by:** An outside test, by a model.
- **How it showed:** After the repository was replaced, no point was confirmed until each store failed over.
- **Cause:** PostgreSQL archives a timeline's history once, and every point needed it.
- **Fix:** The primary pushes it again, and [a point on its backup's timeline does without](expired-history-file-spoils-its-points.md).
- **Test:** `operator/lost-history-file-stops-restore-points.py`.
