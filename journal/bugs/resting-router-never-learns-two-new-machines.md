# A resting router never learns of two new machines

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** its work on that store failed until its restart.
- **Cause:** a list with most addresses unknown is taken for another way to the same nodes.
- **Fix:** none yet. To trust every list [had failed](replacing-a-machine-hands-the-store-to-a-node-that-no-router-reaches.md).
- **Test:** `test/finds/backup/resting-router-never-learns-two-new-machines.py`.
