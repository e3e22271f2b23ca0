# A `DELETE` by a column named `system_user` removed other rows

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** On PostgreSQL 15, rows 1 and 3 went in place of row 2. Other valid statements got `42601` with nothing moved, and a table with a column `json` could not move from 15 to 18.
- **Cause:** The parser is that of 17, to which the word is a function. So the join did not fetch the column, and the store found the outer table's.
- **Fix:** The parser is given the newer keywords in quotes. [Keywords](../keywords.md) has the rest.
- **Test:** `test/finds/tools/delete-by-column-named-system-user-removes-other-rows.py`, which has the cases of `names-that-17-reserves-fail-on-15` too, and `TestNewerKeywordsAreNames`
