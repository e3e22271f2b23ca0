# A view's function took the rights of whoever refreshed it

- **Found by:** An outside test of access, run by a model.
- **How it showed:** An administrator refreshed a team's view over two stores after `SET ROLE`. Its function went back to the administrator's role, and copied a forbidden table.
- **Cause:** The refresh is an `INSERT ... SELECT` and some fetches, and none is a security-restricted operation.
- **Fix:** It is refused if its query may change the session. Unless the owner has the login's rights, the store also follows `pg_depend` from the view, before and after, and refuses any function whose owner lacks them.
- **Test:** `test/finds/access/refresh-across-stores-runs-as-the-admin.py`.
- **Cost:** Such a view is refreshed only by its owner's own login.
- **Not chosen:** Running each part inside an `ANALYZE`, as the mover does. A join's cursors and parameters outlast one statement.
