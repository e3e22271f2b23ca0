# A user who may not read a table ended its batching

- **Found by:** Reading. N44.
- **How it showed:** `SELECT xmin` got `42501`, and yet claimed the table for good.
- **Cause:** Any privilege on the table was enough for [a claim](../xmin.md).
- **Fix:** A statement that names `xmin` needs the right to read that.
- **What is left:** A real reader of `xmin` still ends a table's batching, and so does a writer's dynamic SQL. To refuse them instead would stop tools that copy tables by `xmin`. `row_versions` gives the batches back.
- **Test:** `test/finds/hot/writer-that-may-not-read-ends-batching.py`.
