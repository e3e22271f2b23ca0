# `COPY TO` and locking reads showed commits in opposite orders

- **Found by** reading the project's own records. Beside six writers, 4 of about 500 snapshots contradicted the one before.
- **Cause.** Only plain queries had their snapshots checked.
- **Fix.** A locking read is checked at its `Bind` too, and a `COPY TO` that is a whole transaction runs on a checked snapshot at `REPEATABLE READ`. [The costs, and what is left](../order-of-commits.md#snapshots).
- **Test.** `test/finds/record/copy-shows-commits-in-opposite-orders.py`, and the case `locking` of `TestReadShowsNoCommitWithoutAnEarlierOne`.
