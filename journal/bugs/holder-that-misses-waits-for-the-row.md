# A holder that misses waits for the row

- **Found by:** An outside test of d156896f.
- **Showed as:** A statement whose condition is false waits, or gets `55P03`.
- **Cause:** `holdNamed` queues it for the rows of its key, whatever else its condition says.
- **Fix:** Open.
- **Test:** `test/finds/hot/holder-that-misses-waits-for-the-row.py`, which is expected to fail
