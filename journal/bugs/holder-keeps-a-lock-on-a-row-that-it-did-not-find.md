# A holder kept a lock on a row that it had not found

- **Found by:** An outside test of the barriers that holders skip.
- **Showed as:** A hot row's holder had seen a cross-store commit that marked a parcel paid. Its `SELECT ... WHERE id = 1 AND state = 'unpaid' FOR UPDATE` found nothing, and another client's `SKIP LOCKED` then missed that parcel.
- **Cause:** `lockAhead` runs before the barrier, finds the old version, and waits. PostgreSQL keeps the lock although the new version fails the condition, and no savepoint undoes that run.
- **Fix:** Only a lock that takes every row of its keys runs ahead, by the same test as for [a guest](guests-update-that-misses-locks-the-row.md).
- **Cost:** Any other waits for its barrier, which is a round trip while it has its hot rows.
- **Test:** `test/finds/hot/holder-keeps-a-lock-on-a-row-that-it-did-not-find.py`
