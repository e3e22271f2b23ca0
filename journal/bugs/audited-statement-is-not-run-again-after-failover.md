# An audited statement was not run again after a failover

- **Found by:** An outside test of the fixes, run by a model.
- **How it showed:** A lone `INSERT` got `40001` if its trigger called `current_query()`, and so did one whose code asks for the client's address or the transaction's id.
- **Cause:** [Telling the store](audit-trigger-stores-the-routers-query.md) puts the statement in a transaction block, and only one outside a block was repeated.
- **Fix:** A statement that is its whole transaction is repeated, however it is sent.
- **Test:** `test/finds/drivers/audited-statement-is-not-run-again-after-failover.py`.
- **Cost:** None.
