# Dynamic SQL got the pooled connection's source of a setting

- **Found by:** A model, in trying the manual's list of refusals.
- **How it showed:** For a setting from the client's login, `source` and `reset_val` of `pg_settings` gave `session` and the server's default, if a function ran that query by `EXECUTE`.
- **Cause:** The router refused those columns only in the plain code of a function or view.
- **Fix:** It also looks at the function's strings and the values that it is passed, as it does for statistics. As in plain code, another table's column of either name is refused beside it too.
- **Test:** `test/finds/sql/passed-query-gets-the-pooled-connections-source.py`.
- **What is left:** A query whose view and column come from different strings, or [from a row](../dynamic-reads.md#what-no-store-can-see). `computed-query-gets-the-pooled-connections-source.py` is expected to fail.
