# `status` hid a failing backup

- **Found by:** A reading of pgBackRest's source, by a model.
- **How it showed:** While points went on from an old backup, only the node's log said so. It tried again every 5 s, each time with a checkpoint.
- **Cause:** `status` knew only of missed points.
- **Fix:** The primary notes the outcome of each check in its store. The pause after a failure doubles, up to a minute if points have stopped, and else to a 24th of `backup_every`.
- **Test:** `operator/status-hides-a-failing-backup.py`.
