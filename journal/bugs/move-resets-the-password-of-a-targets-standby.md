# A move reset the password of its target's standbys

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Both servers had a role `replicator`. At its next restart the target's standby was locked out, and the store took no commit.
- **Cause:** Seeding gives every role the first store's password.
- **Fix:** `check` blocks the move if that would change the login of a role that has `REPLICATION`, or that a standby is using.
- **Test:** `teams/move-resets-the-password-of-a-targets-standby.py`.
- **Cost:** None.
