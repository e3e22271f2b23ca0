# A read showed a commit that was lost, after the postmaster alone was killed

- **Found by** an outside test of stores, run by a model.
- **How it showed.** `kill -9` of a primary's postmaster, while a writer waited for the standbys. A reader that was at work returned the row, and the failover lost it.
  The supervisor sends that signal itself to a postmaster that is paused.
- **Cause.** `SyncRepWaitForLSN` gives up when the postmaster dies, and the commit then shows. Other backends end only when they next wait.
- **Fix.** A backend learns of that death when a pipe has no writer left. Before a promotion the supervisor opens the postmaster's pipes for writing, through `/proc`.
  So the writer goes on waiting until the supervisor has killed every backend (`internal/node/postgres/orphans.go`).
- **Not chosen.** A look at the lease after each read would not do: the lease still runs in those milliseconds.
- **A gap of that fix.** If the supervisor and the postmaster both got `SIGKILL` in one instant, the pipe closed. Now [the backends keep it open themselves](../signals.md#the-postmasters-death).
- **Test.** `test/finds/stores/postmaster-killed-commit-is-read-then-lost.py`.
- **Cost.** One open file.
- **Disproved by reading.** `killIfPaused` and `Kill` signal the postmaster before its backends, which was suspected of the same. The pipes stay open until `Kill` has ended them all.
