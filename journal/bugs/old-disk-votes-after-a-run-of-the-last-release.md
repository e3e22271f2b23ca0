# An old disk voted after a run of the release before

- **Found by:** an outside test, run by a model.
- **Showed as:** an acknowledged write was lost.
- **Cause:** a farewell is for the first run that asks the peer. A node of format 10 asks with no name, so it worked and left the farewell for a later run.
- **Fix:** a question with no name uses up all that the peer keeps, and any that is on its way. Commands now say that they only look.
- **Cost:** `cleave status` of an earlier release uses them up too. The store then waits for all three nodes, as after a crash.
- **Test:** `test/finds/core/old-disk-votes-after-a-run-of-the-last-release.py`.
