# An expired history file spoiled its points

- **Found by:** An outside test with pgBackRest 2.61, by a model.
- **How it showed:** Points of the oldest backup's timeline could not be restored.
- **Cause:** 2.61 expires that timeline's history. PostgreSQL needs it only for a target timeline that is given by number.
- **Fix:** With a backup of the point's own timeline, a history of one line stands in for the file. An external store is restored to the `current` timeline.
- **What failed:** `current` for managed stores too. The restore ended well, and the node then took its log for damaged, since its history did not begin with timeline 1.
- **Test:** `operator/expired-history-file-spoils-its-points.py`.
