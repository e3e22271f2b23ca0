# Ddl neither waits for nor fails checkout

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A row arrived untouched by an `ALTER ... USING`, a backfill or a dynamic `TRUNCATE` that had come after its insert.
- **Cause:** A table's digest had neither its files nor added columns.
- **Fix:** It has both. No catalog tells of new files, so a rehearsal that finds them has the router read the definition again.
- **Test:** `test/finds/hot/ddl-neither-waits-for-nor-fails-checkout.py`.
- **Cost:** `ADD COLUMN`, `VACUUM FULL` and `CLUSTER` now fail the table's open deferring transactions with `40001`.
