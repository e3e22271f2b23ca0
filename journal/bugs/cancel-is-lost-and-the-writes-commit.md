# A cancel was lost, and the writes committed

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** A cancel during analysis, or between two statements, did nothing.
- **Cause:** It reached only a connection that was running, and a store drops one that comes while it reads.
- **Fix:** Each statement and the commit look for a cancel, a pipeline keeps it until its Sync, and the request is repeated every 250 ms while the
  statement runs.
- **Test:** `test/finds/clients/cancel-is-lost-and-the-writes-commit.py`
- **Cost:** A function that catches `query_canceled` is cancelled all the same.
