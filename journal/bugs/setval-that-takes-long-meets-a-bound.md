# A setval that takes long meets a bound

- **Found by:** A reading of the bounds, by a model that had not written them.
- **How it showed:** After `setval('s', slow(), false)` on a busy sequence, a failover gave a shown id again. After `setval('s', slow())` it undid that: 10,001 came in place of 11.
- **Cause:** A `setval` ends the bounds as its first argument is evaluated. A bound that was made while the second was computed outlasted it.
- **Fix:** A sequence gets no ceiling while a transaction that has begun to set it is open. The same reading found that a bound of an old file could replace one made after an `ALTER SEQUENCE`,
  which was not reproduced. A ceiling is now read under a lock that keeps that out.
- **Test:** `drivers/setval-that-takes-long-meets-a-bound.py`.
