# A migration got `40001` for a time that it did not need

- **Found by:** A test of migrations by a model saw it once.
- **How it showed:** `BEGIN`, a write to a moved table, and over 100 ms later `ALTER TABLE ... ADD ... DEFAULT now()`.
- **Cause:** DDL that fills a column with the time took the first store's, even for a table that has no rows there.
- **Fix:** If it is too late for that store's time, and the table is elsewhere, its owner is told the transaction's. A table in the first store still [gets the error](late-need-of-the-first-stores-time-gets-40001.md).
- **The same error, with no `BEGIN`:** On saturated cores a lone `ALTER TABLE` got it once, in `TestDeferredFirstStatementHasTheTransactionsTime`, since the router itself had taken 100 ms.
  A statement that begins its own transaction is no longer late, nor is one that its client sent straight after `BEGIN`. No test forces that delay.
  After a block that changed the schema, the next begins in the first store if its client pauses, which `moves/migration-is-refused-in-a-move` checks.
- **Test:** `TestLateDDLFillsAMovedTableWithTheTransactionsTime`.
- **Cost:** None.
