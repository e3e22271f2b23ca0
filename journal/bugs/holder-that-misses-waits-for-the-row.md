# A holder that misses waits for the row

- **Found by:** An outside test of d156896f.
- **Showed as:** A statement whose condition is false waits, or gets `55P03`.
- **Cause:** `holdNamed` queues it for the rows of its key, whatever else its condition says.
- **Fix:** The router first asks, outside the transaction, whether any row meets the condition. If none does, the statement runs without queueing. One that finds a row after all is a foreigner, which batches already allow for.
- **Cost:** A shared round trip ahead of the lock, for holders with such a condition. It is left out, and they still wait, under row security, a subquery, a snapshot or a plain `SET`, and for a second hot row. They are still no guests, since the condition could turn false before the lock.
- **Test:** `test/finds/hot/holder-that-misses-waits-for-the-row.py`
