# An order that was sent twice got 40001 in place of 23505

- **Found by:** The generated checkouts, with seeds that they do not usually run.
- **Showed as:** Its insert was answered as a success, with no fault, and failed later.
- **Cause:** The first order had rolled its update back to a savepoint. That gave up all that it had in the queue, its claim on the key too.
- **Fix:** It keeps the claims from before that savepoint, until it ends or claims another key.
- **Test:** `test/finds/hot/second-order-misses-a-key-after-a-rollback.py`.
