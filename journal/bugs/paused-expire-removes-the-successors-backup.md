# A paused expire removes its successor's backup

- **Found by:** A reading of pgBackRest's source, by a model.
- **How it showed:** A confirmed point was no longer listed, once an old primary's machine woke.
- **Cause:** `expire` removes each backup that was not in `backup.info` when it read that.
- **Fix:** It only runs dry, and the primary removes what it has named once it has shown that it has no successor. [What was weighed](../one-holder.md#an-expire-that-wakes).
- **Test:** `operator/paused-expire-removes-the-successors-backup.py`.
