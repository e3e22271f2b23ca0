# COPY under an old snapshot was empty

- **Found by:** An outside test, run by a model.
- **How it showed:** It gave 0 of 100 rows, for a table that had left its store and come back.
- **Cause:** `COPY` plans nothing, and the router planned a scan for it only if the table was in a group.
- **Fix:** It does so for any table, once there are two stores or the transaction keeps its snapshot.
- **Test:** `test/finds/core/copy-in-old-snapshot-is-silently-empty.py`.
- **Cost:** One pipelined query for such a `COPY`.
