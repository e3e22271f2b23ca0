# A backend that got a signal past SQL showed a commit that was then lost

- **Found by** reading the [fix for signals from SQL](directly-signalled-commit-is-read-then-lost.md).
- **How it showed.** `kill -INT` to a writer that waited for its standbys. Another client read the row, and a failover lost it. A child of that row in another store was acknowledged, and left an orphan.
- **Cause.** `SyncRepWaitForLSN` gives up on a cancel or a terminate, and the transaction then leaves the list of running ones.
- **Fix.** In a managed store the backend [waits where it logs its warning](../signals.md). In an external one, a child waits until its parent is replicated.
- **Test.** `test/finds/stores/killed-backends-commit-is-read-then-lost.py` and `child-of-a-signalled-commit-*.py`, and `TestNoSignalShowsACommitThatTheStandbysLack`.
