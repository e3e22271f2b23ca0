# A rotation broke a released store

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** It stopped for good at its next failover.
- **Cause.** Its nodes still followed the old cluster's secret, and its role did not.
- **Fix.** A node ignores a cluster file that no longer has it. `release` refuses a secret file that both would share.
- **Test.** `test/finds/teams/rotation-after-release-breaks-the-teams-store.py`.
