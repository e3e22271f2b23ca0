# Deadlock through queue is never broken

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** Four clients still waited after 40 s.
- **Cause:** Only a transaction that had written or locked rows gave up its wait in the queue.
- **Fix:** Any that may hold a lock, a table's share lock and an advisory lock included, goes to the store after 0.5 s without progress. Its wait for
  a unique key ends after 10 s.
- **Test:** `test/finds/hot/deadlock-through-queue-is-never-broken.py`.
- **Cost:** Behind a slow holder, such clients are served in PostgreSQL's order.
