# A backend that gets a signal past SQL shows a commit that is then lost (open)

- **Found by** reading the [fix for signals from SQL](directly-signalled-commit-is-read-then-lost.md).
- **How it shows.** `kill -INT` to a writer that waits for its standbys. Another client reads the row, and a failover loses it. The writer is told `08007`, and no acknowledged write is lost.
- **Cause.** `SyncRepWaitForLSN` gives up on `QueryCancelPending` and `ProcDiePending`, and the transaction then leaves the list of running ones. The signal goes from the kernel
  or the postmaster to the backend, past all that cleave runs. For the same reason a guard's look and its signal cannot be atomic: a backend that is on a CPU between
  its last check for interrupts and that wait shows no wait event. The wait's third way out, [the postmaster's death](postmaster-killed-commit-is-read-then-lost.md), is shut.
- **Test.** `test/finds/stores/killed-backends-commit-is-read-then-lost.py`, which is expected to fail.

Between the signal and the commit's showing, the backend does one thing that another process can hold up: it logs a warning.

| Option | Verdict |
| --- | --- |
| Hold that write. A seccomp filter stops each write to standard error, and the supervisor makes a replicated write first if the process's title says that it awaits the standbys. | Built: `experiments/held-warning/node.patch`. The test passed twice, and two other runs failed. With the supervisor paused, one client's ordinary error kept its row locked for 11.5 s, against 0.01 s, which breaks P5. And with `log_min_messages = error` the commit was lost as before. |
| The same with a process of its own for the writes | Not built. That process's pause would stall them in the same way. It too would miss quiet logs and external stores. |
| Pad each log line beyond the pipe's size, and stop reading | Not built. It has both faults, and would also block the WAL sender whose answer is awaited. |
| A library that blocks both signals from before the commit until after it | Not built. It would be whole, but it is C code in every backend, for each major version, and stores would no longer be stock PostgreSQL. |
| End every read with a replicated write | Not built. Every point read would take as long as a commit, and a direct reader would still see the row. |
| Hold the sender's `kill` by seccomp, for a direct client's cancel, until the supervisor has looked at the target | Not built. A backend's own `lock_timeout` makes the same call, and a filter cannot tell them apart, so a paused supervisor would again keep rows locked. |
| Drop cancel requests with a filter on the listening socket | Not built. No direct client could cancel anything, and from PostgreSQL 17 a request can be encrypted. |
