# A savepoint of the router's cost a table its xmin

- **Found by:** A model, in reading the changelog against 0.5.0.
- **How it showed:** After one pipeline of a parent and its child, or one change of a key, optimistic locking and a report with a computed column got `0A000` for good. 0.5.0 had answered both rightly.
- **Cause:** [Those writes](writes-under-the-routers-savepoints-had-another-xmin.md) always took a savepoint, and so claimed their table. A flip also left a reader's claim behind.
- **Fix:** Pipelined parents take none if their transaction has written nothing else in that store: after a refusal, another connection looks for the older parents. A change of a key that is the first in its store begins there again instead.
  A flip carries readers' claims over.
- **Test:** `test/finds/sql/savepoint-of-the-routers-costs-a-table-its-xmin.py`.
- **What is left:** [The writes that still claim](../xmin.md#savepoints-of-the-routers), in a table whose `xmin` has never been read. A reversal meets such a claim again in the old store, and a `DO` block leaves none of its own.
