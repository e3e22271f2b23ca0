# Batched transactions share their xmin (open)

- **Found by:** The project's own records (K15).
- **How it shows:** Rows of different transactions have one `xmin`.
- **Cause:** A batch is one transaction in each store.
- **What is right:** `xmin` as a row's version. It changes with each batch, and no client sees a version inside one: a statement that tests or returns `xmin`,
  or asks for its transaction's id, makes the transaction commit by itself. `test/finds/hot/row-versions-of-batched-orders.py` compares nine such uses with one PostgreSQL.
- **Tried:** A savepoint and a `COPY` of each table for every member. The script then passes. With 256 clients on six busy cores, in two pairs of runs, the sale
  served 14-16% fewer orders, and a member's share of the time to prepare rose from 150-170 to 280-400 µs. But it parts only inserted rows, and gives them another
  `xmin` than the rows that the same order updates. So grouping by `xmin` stays wrong, now in both directions.
- **Why no batch can be right:** PostgreSQL stamps a row with the current subtransaction's id, and cannot return to one that it has left. So all of a member's writes in a store
  would have to run together, one member after another, under the hot row's lock. That is the very work which a batch takes out of that lock. Over 64 members would
  also overflow the list of subtransactions that every snapshot reads.
- **Why no refusal can be:** The rows are read long after their batch, and a client can group them itself. Refusing every read of `xmin` would break the uses that are right.
- **Test:** `test/finds/hot/batched-orders-share-xmin.py`, expected to fail. A table in `hot_rows.off` is never batched.
