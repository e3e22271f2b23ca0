# One bad sector of log stopped a store

- **Found by** an outside test of the stores, run by a model.
- **How it showed.** That node won every election and could not start.
- **Cause.** The log was read from the checkpoint's record, and recovery starts at its redo point.
- **Fix.** It is read from the redo point. One that does not reach the record is damaged, so the node has no vote and is cloned.
- **Test.** `test/finds/stores/one-bad-log-sector-stops-the-store.py`, which fails at 4c74281.
- **Cost.** A node that starts cold reads up to one more checkpoint's worth of log.
