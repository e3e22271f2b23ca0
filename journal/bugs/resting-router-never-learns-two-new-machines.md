# A resting router never learns of two new machines

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** its work on that store failed until its restart.
- **Cause:** a list with most addresses unknown is taken for another way to the same nodes.
- **Fix:** a process also trusts the list of a standby that has been fed for 3 s by a primary which it cannot find. It takes none from another store's node. To trust every list [had failed](replacing-a-machine-hands-the-store-to-a-node-that-no-router-reaches.md).
- **Test:** `test/finds/backup/resting-router-never-learns-two-new-machines.py`.
