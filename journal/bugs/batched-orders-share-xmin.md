# Batched transactions shared their xmin (K15)

- **Found by:** The project's own records.
- **How it showed:** Rows of different transactions had one `xmin`.
- **Cause:** A batch is one transaction in each store.
- **Fix:** A table whose `xmin` has been read is not batched, and one that has been batched refuses such a read. See [the decision](../xmin.md).
- **Test:** `test/finds/hot/batched-orders-share-xmin.py`. `row-versions-of-batched-orders.py` compares nine uses under `row_versions` with one PostgreSQL.
