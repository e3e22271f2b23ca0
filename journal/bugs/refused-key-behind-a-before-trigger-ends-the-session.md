# A refused key behind a BEFORE trigger ended the session

- **Found by:** Comparing generated writes of several rows with one PostgreSQL, just after [the order of their errors](../routines.md#the-first-error) was changed.
- **Showed as:** A delete of several parents had a `BEFORE` trigger across stores, and a key between stores refused it. The router's session panicked, and its client lost the connection. Nothing was applied.
- **Cause:** The search for the `AFTER` triggers that come ahead of the error took the end of a row for a trigger's event.
- **Fix:** It skips all that comes before a row is stored.
- **Test:** `test/finds/sql/refused-key-behind-a-before-trigger-ends-the-session.py`
