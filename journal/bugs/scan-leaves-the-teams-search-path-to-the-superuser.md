# A scan left a team's search_path to the superuser

- **Found by** an outside test of the latest fixes, run by a model.
- **How it showed.** The team's operator ran as cleave's user.
- **Cause.** [Scanning as the owner](row-versions-runs-teams-function-as-superuser.md) caused it. A setting for the session outlasts every `SET` clause.
- **Fix.** The scan runs in a subtransaction that is rolled back. `cleave.replay_ddl`, which also goes on after a team's code, now looks no name up then; that was found by reading.
- **Test.** `test/finds/access/scan-leaves-the-teams-search-path-to-the-superuser.py`.
