# Batched transactions share their xmin (open)

- **Found by:** The project's own records.
- **How it shows:** Rows of different transactions have one `xmin`. As a row's version `xmin` still works, since it changes with each batch.
- **Cause:** A batch is one transaction in each store.
- **Tried:** A savepoint and a `COPY` of each table for every member. The script then passes. With 256 clients on six busy cores, in two pairs of runs, the sale
  served 14-16% fewer orders, and a member's share of the time to prepare rose from 150-170 to 280-400 µs.
- **Why it was not kept:** It parts only inserted rows. Updated ones are written once for the whole batch, under the hot row's lock, and a statement for each member there
  is what batches exist to avoid. And a batch of over 64 overflows PostgreSQL's list of subtransactions, after which every reader of that store looks
  in `pg_subtrans`. That is known to stall a server beside a long transaction, which would be the worse bug. That stall was not measured here.
- **Test:** `test/finds/hot/batched-orders-share-xmin.py`, expected to fail.
