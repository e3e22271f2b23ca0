# A borrower got a duplicate key for a value that was no longer true

- **Found by:** The fault test of loans, on a busy machine.
- **How it showed:** An order was shown a counter, and got `23505` when it stored that under a unique key. One PostgreSQL shows each value once.
- **Cause:** Its loan was lost with the coordinator, and another order took the same value. A direct client can do that too. The commit would have been refused, but the error came first,
  and that waited only for the orders ahead.
- **Fix:** Before a borrower is told of an error, all that it was shown is compared with the stored rows. A difference makes it `40001`.
- **Test:** `test/finds/hot/borrower-outlives-the-order-ahead.py`, and `faults-while-rows-are-handed-on.py`.
