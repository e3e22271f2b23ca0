# A session missed the temporary table that a moved trigger had made

- **Found by:** A lead from an outside test, run by a model, and then reproduced.
- **How it showed:** `TABLE touched` gave `42P01`, or no rows if the session had made one of that name too.
- **Cause:** The trigger's dynamic SQL made it in its own store, and the router looked only in the first.
- **Fix:** The router lists the temporary relations of each pinned connection, and refuses a statement that names one from another store.
- **Test:** The last part of `test/finds/sql/moved-trigger-misses-temporary-table.py`.
- **Cost:** A round trip after dynamic SQL on a pinned connection.
