# An order with writes of its own got 40001 after a second behind a client

- **Found by:** [A sale through a split](../no-failed-orders.md), on saturated cores.
- **How it showed:** A checkout has really written one store and deferred its update in another. A client keeps the row for over 1 s, or several do in turn. The checkout's `COMMIT` fails.
- **Cause:** It waits in the queue with its writes prepared, where no detector would see a deadlock. So it gave up, whether or not there was one.
- **Fix:** Each second its router asks the stores where it is prepared whether any session has been waiting for a prepared transaction. If none has, there is no deadlock, and it waits on, for up to 10 s.
- **Test:** `test/finds/hot/order-with-writes-fails-behind-a-slow-client.py`, which has a true deadlock too.
