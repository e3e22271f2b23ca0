# Batched transactions shared their xmin (K15)

- **Found by:** The project's own records.
- **How it showed:** Rows of different transactions had one `xmin`.
- **Cause:** A batch is one transaction in each store.
- **Fix:** A table whose `xmin` has been listed is not batched, and one that has been batched refuses such a list. See [the decision](../xmin.md).
- **Test:** `test/finds/hot/batched-orders-share-xmin.py`. `row-versions-of-batched-orders.py` compares nine uses that go on with one PostgreSQL.
- **What is left:** Rows that are read one by one, by key: `rows-of-a-batch-read-by-key-share-xmin.py`, which is expected to fail.
