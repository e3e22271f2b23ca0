# A write that timed out was read, and then lost

- **Found by:** An outside test of stores, run by a model.
- **Showed as:** A lone `INSERT`'s timeout ended its wait for the standbys. Others read the row, and a failover lost it.
- **Cause:** The commit was in the pipeline that cancels reach.
- **Fix:** The commit is a step that no cancel of the router's reaches. For a procedure, a deadlock's victim and a client's `pg_cancel_backend`, the
  signal is held back while the backend waits for the standbys. That look and the signal are not atomic, so a commit that begins between them can
  still be hit. For a signal sent on the store itself, see [the next](directly-signalled-commit-is-read-then-lost.md).
- **Test:** `test/finds/stores/timed-out-write-is-read-then-lost.py` and `signalled-commit-is-read-then-lost.py`
- **Cost:** A round trip for each lone write.
