# An order that waits for a connection is passed

- **Found by:** An outside test of d156896f.
- **Showed as:** `40001` after a second's wait for the pool.
- **Cause:** `Tx.Activity` does not count that wait, so the ticket is not renewed.
- **Fix:** A wait for a connection or a shared rehearsal renews the ticket, unless its store is lost, or those in the queue may have all the connections. Any other wait inside the router does while all stores are up, and nobody with a lock has waited long in the queue.
- **Cost:** Others wait with it, for up to the pool's own limit.
- **Test:** `test/finds/limits/order-that-waits-for-a-connection-is-passed.py`
