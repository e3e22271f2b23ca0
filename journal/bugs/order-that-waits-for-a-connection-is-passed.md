# An order that waits for a connection is passed

- **Found by:** An outside test of d156896f.
- **Showed as:** `40001` after a second's wait for the pool.
- **Cause:** `Tx.Activity` does not count that wait, so the ticket is not renewed.
- **Fix:** Open.
- **Test:** `test/finds/limits/order-that-waits-for-a-connection-is-passed.py`, which is expected to fail
