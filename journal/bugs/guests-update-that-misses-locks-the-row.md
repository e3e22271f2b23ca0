# A guest's statement that found no row locked it

- **Found by:** An outside test of d156896f.
- **Showed as:** After "no rows", `SKIP LOCKED` missed the row, and its orders waited for that client.
- **Cause:** A guest locks its rows by key, ahead of the statement and without its condition.
- **Fix:** Only a statement that takes every row of its keys can be a guest's: no further condition, policy, `OFFSET`, or `LIMIT` on several keys. A savepoint around the lock would have given the row another `xmin`.
- **Cost:** Any other holder waits for the open orders of its row, as before there were guests. That was not timed. A look at the condition before it queues would bring them back, for a round trip outside the lock.
- **Test:** `test/finds/hot/guests-update-that-misses-locks-the-row.py`
