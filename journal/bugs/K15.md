# Batched transactions share their xmin (open)

- **Found by:** The project's own records.
- **How it shows:** Rows of different transactions have one `xmin`.
- **Cause:** A batch is one transaction in each store.
- **Not built:** A subtransaction for each member would give each its own `xmin`, but takes a `COPY` for each, and over 64 of them slow every
  snapshot. As a row's version `xmin` still works, since it changes with each batch.
- **Test:** `test/finds/hot/batched-orders-share-xmin.py`, expected to fail.
