# VACUUM failed unless Sync followed at once

- **Found by** an outside test of clients, run by a model.
- **How it showed.** 25001, or 2D000 for a procedure.
- **Cause.** Only a statement with Sync next counted as a transaction by itself.
- **Fix.** One that allows no transaction always does, and commits at once. For a procedure the router looks past Flush and Close.
- **Test.** `test/finds/clients/statement-outside-transaction-fails-unless-sync-follows.py`.
- **Also.** A client that waits for a procedure before it sends Sync got 2D000 too. The procedure is now committed to its end at once. PostgreSQL would let a later error in the pipeline undo what followed its last `COMMIT`, so such an error becomes 08007 and says so.
