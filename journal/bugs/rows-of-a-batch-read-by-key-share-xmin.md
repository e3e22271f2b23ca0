# Rows of a batch that are read by key share their xmin (open)

- **Found by:** The design of [the fix for lists](batched-orders-share-xmin.md).
- **How it shows:** A client reads the `xmin` of two rows in two statements, and finds them equal although two transactions wrote them.
- **Fix:** None. Each statement is just how a row's version is read, which must work on a hot table. See [the decision](../xmin.md).
- **Test:** `test/finds/hot/rows-of-a-batch-read-by-key-share-xmin.py`, which is expected to fail.
