# An unused CTE needed a privilege

- **Found by:** an outside test of clients and SQL, run by a model.
- **How it showed:** `WITH x AS (SELECT secret FROM a) SELECT v FROM c` got 42501 when `a` was in another store. PostgreSQL answers.
- **Cause:** The join fetched the CTE's table. PostgreSQL never plans such a query, and so asks for no privilege.
- **Fix:** The compiler empties a CTE that nothing names, and one that would be put in line in such a CTE. Its errors of meaning are still raised.
- **Test:** `test/finds/sql/unused-cte-needs-a-privilege.py`.
- **Cost:** None.
- **What failed:** Leaving the CTE's text as it was. The check of the final statement then saw another store's table, and refused it.
