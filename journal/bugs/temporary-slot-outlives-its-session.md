# A temporary slot outlived its session

- **Found by:** a review of the fixes for slots, by a model.
- **Showed as:** the slot stayed with a pooled connection, and kept the log, after its client had gone. So did a backup that `pg_backup_start` had begun.
- **Cause:** nothing pinned the connection.
- **Fix:** a call that may make a temporary slot pins it, and so does that function.
- **Cost:** such a session keeps its connection until `DISCARD ALL`.
- **Test:** `test/finds/clients/temporary-slot-outlives-its-session.py`.
