# A backfill misses a deferred update (open)

- **Found by** a reading of the fix of [`ddl-neither-waits-for-nor-fails-checkout`](ddl-neither-waits-for-nor-fails-checkout.md), by a model.
- **How it shows.** `ADD COLUMN` passes an order whose update was answered, the new column is filled from the old value, and the order then commits.
- **Cause.** An update's digest leaves out the columns that were added after its rehearsal, as it did at 4c74281.
- **Tried.** With those columns in the digest this case is right. But every `ADD COLUMN` on a hot table then fails the open orders, and two tests of a sale rightly allow none to fail.
- **Left to try.** Have DDL on a deferred table wait for the open orders, as a flip does, and fail only those that take too long. That would spare deferred inserts too.
- **Test.** `test/finds/hot/backfill-misses-deferred-update.py`, which is expected to fail.
