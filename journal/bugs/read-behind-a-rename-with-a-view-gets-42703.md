# A read by key got 42703 behind a rename

- **Found by** an outside test of commits and the barrier, run by a model.
- **How it showed.** A migration renamed a table and left a view of the old name. A read that had waited for it failed with `column t.xmin does not exist`.
- **Cause.** The error of the router's probe was taken for the statement's.
- **Fix.** A probed read that fails for a name or a privilege is undone, and runs without the probe. A probe's verdict does not count if a migration has overtaken it.
- **Test.** `test/finds/core/read-behind-a-rename-with-a-view-gets-42703.py`.
- **Cost.** Inside a transaction, a savepoint in the read's own flight.
