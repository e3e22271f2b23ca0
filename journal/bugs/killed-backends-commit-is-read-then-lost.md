# A backend that gets a signal past SQL shows a commit that is then lost (open)

- **Found by** reading the [fix for signals from SQL](directly-signalled-commit-is-read-then-lost.md).
- **How it shows.** `kill -INT` to a writer that waits for its standbys. Another client reads the row, and a failover loses it. The writer is told `08007`, and no acknowledged write is lost.
- **Cause.** `SyncRepWaitForLSN` gives up on `QueryCancelPending` and `ProcDiePending`, and the transaction then leaves the list of running ones. There is no setting or hook in between.
- **Why no fix is possible** on stock PostgreSQL. The signal goes from the kernel or the postmaster to the backend, past all that cleave runs. The backend logs a warning first, but waits for no reader of it.
  What is left is to patch PostgreSQL, or to end every read with a replicated write. For the same reason a guard's look and its signal cannot be atomic:
  a backend that is on a CPU between its last check for interrupts and that wait shows no wait event.
- **Test.** `test/finds/stores/killed-backends-commit-is-read-then-lost.py`, which is expected to fail.
