# A later namesake locked a target's standby out

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** A role `replicator` was made or dropped directly in the first store after a move, and the target's followed.
- **Cause:** [The first fix](move-resets-the-password-of-a-targets-standby.md) looked only before seeding, and [another](role-dropped-in-first-store-keeps-its-access.md) added the drop.
- **Fix:** A role that a connected standby uses keeps its login, and is not dropped. [A later fix](namesake-replaces-an-absent-standbys-password.md) covers one that is down.
- **Test:** `teams/later-namesake-locks-a-targets-standby-out.py`.
- **Cost:** None.
