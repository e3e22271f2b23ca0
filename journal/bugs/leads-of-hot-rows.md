# Three leads from the tests of hot rows

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A third like update, and an update that had waited for a holder, were answered wrongly and then got `40001`. `LOCK TABLE` in
  dynamic SQL passed a deferring transaction.
- **Cause:** A rehearsal looks one repeat ahead, and was not made again after a wait. The router knew only the table locks that a statement spells
  out.
- **Fix:** A third update runs at once, and one that has waited is rehearsed again. After dynamic SQL that speaks of `LOCK`, the router asks the store
  which tables are shut.
- **Test:** Three schedules in `test/checkouts/testdata/contract.txt`.
- **Cost:** A round trip after such dynamic SQL.
