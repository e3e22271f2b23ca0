# A join fails beside a procedure that writes two of its tables (open)

- **Found by** the author of a fix, a model, from a find against it.
- **How it shows.** The join waits 10 s and gets `40001`.
- **Cause.** A procedure's commits pass no gate, so a statement that opens two cursors in its store waits for it. The fix of `join-sees-half-of-a-procedures-commit` brought that wait.
- **Fix.** It was narrowed to procedures that write two of the fetched tables. The fix stays, since the bug before it stored wrong totals.
- **Test.** `test/finds/core/join-fails-beside-procedure-that-writes-two-of-its-tables.py`, which is expected to fail.
