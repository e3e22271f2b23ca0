# Dynamic SQL could piece the name xmin together, and any role could stop a table's batching

- **Found by:** Reading.
- **How it showed:** `EXECUTE 'SELECT x' || 'min FROM orders'` showed a batch's shared `xmin`. A role with no privilege on a table claimed it by naming its `xmin`, though the statement failed.
- **Cause:** Each string was searched by itself, and the claim came before the store's check of privileges.
- **Fix:** A function's strings are also searched put together, and a list of all of a table's columns from `pg_attribute` counts as the name. A user needs some privilege on a table to claim it. [The decision](../xmin.md) says what is left.
- **Test:** `test/finds/hot/batched-orders-share-xmin.py`.
