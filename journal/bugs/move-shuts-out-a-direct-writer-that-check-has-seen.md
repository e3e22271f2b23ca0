# Move shuts out a direct writer that check has seen

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `check` said that the move would capture a direct writer, whose orders then all got `55000`.
- **Cause:** Only a session's last statement was held to the keys, and PostgreSQL cuts a long one short.
- **Fix:** A writer's lock on a key's child table blocks the move too.
- **Test:** `operator/move-shuts-out-a-direct-writer-that-check-has-seen.py`
- **Cost:** None.
