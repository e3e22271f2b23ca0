# No backup under the applications idle timeout

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A store whose backup outlasted `idle_session_timeout` was never backed up.
- **Cause:** pgBackRest's session took the applications' timeouts.
- **Fix:** Its login lifts them.
- **Test:** `operator/no-backup-under-the-applications-idle-timeout.py`
- **Cost:** None.
