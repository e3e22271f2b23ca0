# An old snapshot found a moved table empty once the move was finished

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** Under `REPEATABLE READ`, a count gave 0 and an `UPDATE` changed nothing: for a table that `group apply --move` had moved, and for dynamic SQL
  after `finish`.
- **Cause:** The seal keeps out a snapshot from before the flip, and `finish` removed it at once. The router's own check goes by the table's present group, and sees
  no dynamic SQL. The seal also passed a snapshot from before the group had left and come back.
- **Fix:** A take-over records its transaction. If a snapshot may be older when the seal goes, a statistics object that refuses just those snapshots takes its place,
  until the mover finds that they have ended. The seal asks for a snapshot of the present epoch. Having `finish` wait would have tied it to any long report.
- **Test:** `test/finds/moves/old-snapshot-finds-moved-table-empty.py`.
- **Cost:** One query of each store every 3 s. `cleave.authority` has a new column.
