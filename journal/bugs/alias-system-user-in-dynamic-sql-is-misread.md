# An alias `system_user` in dynamic SQL was taken for the function

- **Found by:** Reading, after the fix for [a column of that name](delete-by-column-named-system-user-removes-other-rows.md).
- **Showed as:** With a first store of PostgreSQL 15, an `EXECUTE` in a store of 18 stored the login's name, or NULL, in place of the alias's value.
- **Cause:** A router puts the name in quotes only in text that it sees, and dynamic SQL can piece it together.
- **Fix:** No application of 15 can mean the function, so in such a store it raises `0A000`, which no handler catches. Seeding, each flip and the coordinators see to that, so
  it reaches the stores of earlier releases, and ends when the first store is upgraded.
- **Test:** `test/finds/tools/delete-by-column-named-system-user-removes-other-rows.py`
