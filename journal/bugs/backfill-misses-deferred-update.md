# A backfill missed a deferred update, and a new column failed open orders

- **Found by:** A reading of the fix of [`ddl-neither-waits-for-nor-fails-checkout`](ddl-neither-waits-for-nor-fails-checkout.md), by a model.
- **How it showed:** `ADD COLUMN` passed an order whose update was answered, the new column was filled from the old value, and the order then committed.
  On a table that orders insert into, it failed them all: 249 of 2,954 orders over four such changes.
- **Cause:** An update's digest leaves out the columns that were added after its table's definition was read. And nothing made DDL wait for a deferred statement.
- **Fix:** Each rehearsal of an update counts its table's columns, and the store compares that number when the update is applied. So that this fails nobody
  in ordinary use, `ALTER TABLE` first has the routers pause (`internal/hot/pause.go`). Those that have waited plan their statement again.
- **Tried:** With the new columns in the digest, an order fails also if it only waited for the change's lock. Failing an order only if the new column has
  a value misses a backfill that writes the default. A lock that a router holds for its orders would keep their own batches behind the change.
- **Test:** `test/finds/hot/backfill-misses-deferred-update.py` and `test/finds/sale/new-column-fails-open-orders.py`.
- **Cost:** Such a change pauses all deferring transactions, for about 0.2 s, or 1.6 s at most beside one that stays open, which later changes then ignore. A rehearsal reads one row of `pg_class`.
