# Ddl neither waits for nor fails checkout

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A row arrived untouched by an `ALTER ... USING`, a backfill or a dynamic `TRUNCATE` that had come after its insert.
- **Cause:** A table's digest had neither its files nor added columns.
- **Fix:** It has both. No catalog tells of new files, so a rehearsal that finds them has the router read the definition again.
- **Test:** `test/finds/hot/ddl-neither-waits-for-nor-fails-checkout.py`.
- **Cost:** `ADD COLUMN` now fails the open transactions that have deferred an insert into the table with `40001`. `VACUUM FULL` and `CLUSTER` fail those
  that have deferred any write to it.
- **What failed:** At first an added column failed deferred updates too, which `TestMovesBetweenMajorVersions` showed. An update leaves such a column
  as it finds it, so its digest covers only the columns that it knew. `test/finds/hot/open-order-keeps-last-stock.py` has that case.
