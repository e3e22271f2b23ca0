# `RESET ALL` barred `SET TRANSACTION`

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** A false `25001`. At `REPEATABLE READ`, the snapshot was that of the `RESET`, and not of the first query.
- **Cause:** The router then hid its parameters from the log again, by a query. A start-up list such as `a,b` needs one too, since `SET` would respell it.
- **Fix:** The hiding waits for the first query that has parameters, which takes a snapshot anyway. For such a list, the session's connections are started with it. One that was only begun for a pause is given up, as a second outside test asked.
- **Not chosen:** The respelled list, which `SHOW` would give.
- **Left:** That list is still put back by a query on a connection that is pinned, reserved or has run a `SET` in the block.
- **Test:** `sql/reset-all-still-bars-set-transaction.py` and `reset-after-a-pause-bars-set-transaction.py`.
- **Cost:** Such a session shares connections only with those that have its list.
