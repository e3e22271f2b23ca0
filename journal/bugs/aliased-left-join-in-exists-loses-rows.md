# A subquery over a join with an alias lost rows

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** `EXISTS` and `IN` over `(a LEFT JOIN b ...) j` missed rows, and `DELETE ... WHERE NOT EXISTS` deleted too many.
- **Cause:** A join was told by its number of names, and an alias leaves one. So the left table was fetched with `LIMIT 1`.
- **Fix:** It asks whether `FROM` is the table itself.
- **Test:** `test/finds/sql/aliased-left-join-in-exists-loses-rows.py`.
- **Cost:** None.
