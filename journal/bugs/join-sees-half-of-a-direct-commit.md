# A join saw half of a direct client's commit

- **Found by** the project's own records (N14).
- **How it showed.** Inside a transaction, two tables of one store that always sum to 0 did not.
- **Cause.** Each fetch opened its cursor by a statement of its own, and a direct client's commit passes no gate.
- **Fix.** One statement opens all of a store's cursors, through `STABLE` functions, which share its snapshot. Their parameters go in as exact text.
  That replaces the check for procedures that committed between two cursors (N55).
- **Test.** `test/finds/sql/join-sees-half-of-a-direct-commit.py`.
- **Cost.** Each parameter is printed and read once more while the gates are closed.
