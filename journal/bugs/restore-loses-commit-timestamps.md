# A restore lost the commits' times

- **Found by** an outside test of the latest fixes, run by a model.
- **How it showed.** `pg_xact_commit_timestamp` gave NULL.
- **Cause.** Recovery ran without the store's `track_commit_timestamp`, and PostgreSQL then deletes them.
- **Fix.** Every run without connections has that setting, so a rewind does too.
- **Test.** `test/finds/operator/restore-loses-commit-timestamps.py`.
