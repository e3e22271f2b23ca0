# Dynamic SQL from a table missed a prepared statement or cursor

- **Found by:** a reading of [an earlier fix](function-misses-statement-or-cursor.md), by a model, and then reproduced.
- **How it showed:** A function ran `EXECUTE mine` or `FETCH cur` from a column, and gave its handler's answer.
- **Cause:** The router has the statement and another store the cursor. It refused only by the texts that it could see.
- **Fix:** While such code runs, its store has a decoy under the name of each statement from `PREPARE`, and of each cursor in another store. To use or close one is a refusal that no handler catches.
- **Test:** `test/finds/sql/stored-text-misses-prepared-statement.py`.
- **Cost:** A query for each decoy, in the same pipeline. A round trip to list the cursors, if another store may have one.
- **What failed:** Refusing every function that has a handler and runs a text with no constant start, while the session has such a statement or cursor. That also refused a stored `SELECT 1`, which is ordinary use.
