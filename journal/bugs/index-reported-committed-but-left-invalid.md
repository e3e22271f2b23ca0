# An invalid index was reported as committed

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `CREATE UNIQUE INDEX CONCURRENTLY` was told "the transaction was committed", and duplicates got in.
- **Cause.** The owner's commit set the statement's outcome, although a later store's failure made the index invalid.
- **Fix.** The router sees that all seeded stores are up before it begins, and counts the statement as committed only after the last of them. A store that is lost in between gives 08007 with the outcome unknown.
- **Test.** `test/finds/clients/index-reported-committed-but-left-invalid.py`, which fails at 4c74281.
- **Cost.** None.
