# A restore locked cleave out under md5

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** With `password_encryption = md5` in a managed store, `cleave restore` succeeded and the cluster never started.
- **Cause:** The restore sets cleave's password in single-user mode, where the node's fixed settings do not hold.
- **Fix:** It gives that setting on the command line.
- **Test:** `operator/restore-locks-cleave-out-under-md5.py`.
- **Cost:** None.
