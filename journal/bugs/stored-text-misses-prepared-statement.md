# Dynamic SQL from a table misses a prepared statement or cursor (open)

- **Found by:** a reading of [an earlier fix](function-misses-statement-or-cursor.md), by a model, and then reproduced.
- **How it showed:** A function ran `EXECUTE mine` or `FETCH cur` from a column, and gave its handler's answer.
- **Cause:** The router has the statement and another store the cursor. It refuses only by the texts that it can see.
- **Fix:** None.
- **Test:** `test/finds/sql/stored-text-misses-prepared-statement.py`, which is expected to fail.
- **Cost:** None.
- **What failed:** Refusing every function that has a handler and runs a text with no constant start, while the session has such a statement or cursor. That passed the test, but also refused a stored `SELECT 1`, which is ordinary use. To prepare the session's statements in the store around such a call was not tried, and would not help a cursor.
