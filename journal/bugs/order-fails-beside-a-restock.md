# An order got 40001 beside a statement that named no row

- **Found by:** Listing [every way to a `40001` with no fault](../no-failed-orders.md).
- **How it showed:** A checkout is shown an id after its deferred update. Another client of a router updates the row by a subquery, a range, a trigger or an upsert. The checkout's `COMMIT` fails.
- **Cause:** Only a statement whose key named its rows asked the queue.
- **Fix:** Any other asks for the whole table, and waits for its open tickets. New tickets wait until it has its locks.
- **Test:** `test/finds/hot/order-fails-beside-a-restock.py`, and the queue's transcript `a_roamer_waits_for_tickets`.
