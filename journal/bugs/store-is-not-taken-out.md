# A store that held nothing could not be taken out

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** After `group create --replace --move`, `reconcile` refused to let the store go, and DDL and backups stopped. And an aborted move whose
  target was taken out was never tidied up, so its foreign keys stayed off and its group could not change.
- **Cause.** The check that every group has an owner also counted a transit group that had ended. The aborted job needed both its stores in the cluster file, and the sweep left it to that job.
- **Fix.** Only groups that exist are counted. A job whose target is off the [roll](../roll.md) leaves the rest to the sweep. That too now goes by the roll, so a mover with an old file forgets nothing.
- **Test.** `test/finds/operator/store-is-not-taken-out.py`.
- **Cost.** None.
