# A slow transaction in a crowd lost the first store's time

- **Found by:** The project's own records (N80).
- **How it showed:** `40001` for a transaction that came to `CURRENT_TIMESTAMP` in stored code after 100 ms, in a sale or with a crowded pool.
- **Cause:** It had no reserve there, and its age (`lateLimit`) chose between that error and a late time.
- **Fix:** Every block reserves each store whose code or defaults read its own time, in a sale too. Reserves have a claim of their own, up to half of the router's share of connections, so a slow store cannot fill the first's pool. `lateLimit` is gone: a store is in time if it was begun before the first statement was answered.
- **Not chosen:** Taking the time however late, if it is unread. That never fails, but `now()` could be minutes after `BEGIN`. Reserving the first store for every schema would put it on every transaction's path.
- **What it broke:** A need that no schema shows now gets `40001` once, also in a quick transaction, which had got a time up to 100 ms late. Two outside tests, run by models, found that in migrations. One that begins with `LOCK` now reserves the first store. For the others, `sql/quick-migration-gets-40001-for-its-default.py` is expected to fail.
  A transaction in the first store also took a later store's reserved time, and then lacked its own (`sql/first-stores-transaction-takes-anothers-time.py`). A later store's is now taken only when it is needed, so a transaction that has read another still gets `40001` once: `sql/later-stores-own-time-gets-40001.py` is expected to fail.
- **Left:** No reserve is made while a lease has lapsed, so the script judges time. A client's own silence of 100 ms after `BEGIN` also ends the time for such a need. Without that limit it would always fail, or get any later time.
- **Test:** `core/crowd-loses-the-first-stores-time.py` and `sql/migration-that-locks-first-gets-40001.py`. `TestOneNowInEveryStore` demanded `40001` after a pause, and now demands the right time. The test of guessing in a crowd went with that guess.
- **Cost:** In such a schema, a round trip and a connection for each block and each order. Not timed.
