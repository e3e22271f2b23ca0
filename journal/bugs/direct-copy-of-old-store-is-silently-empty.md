# COPY TO in the old store is silently empty (K1)

- **Found by:** A reading of the manual against its promises, by a model.
- **How it showed:** `COPY table TO`, sent straight to a store that the table has left, gives no rows or stale ones. `pg_dump` there is refused, and so is `COPY
  (SELECT ...)`.
- **Cause:** `DoCopy` and `BeginCopyTo` plan nothing and fire no trigger. For an empty table they call no function that a catalog names. They consult the privileges,
  `check_enable_rls`, the relation's kind and its file, and a superuser passes the first two.
- **Attempt:** `experiments/fence/copy_of_placeholder.py` sets each of the four on a moved table. Row security and a lack of privilege refuse an ordinary role and
  not a superuser. Another kind, or no file, refuses both, and then DDL through a router fails. And each but the last changes what the first store's catalog says of
  the table, which is what clients, migration tools and `cleave backup` read: a restored table would hide its rows, or have lost its grants.
- **Second attempt:** Opening a table does call one function that a catalog names, the handler of its access method. `experiments/fence/copy_by_access_method.py` gives a
  moved table one that refuses `COPY`. That stops even a superuser, but only in a session that has yet to open the table, since the handler's answer is cached. And clients
  then see that access method, which a backup names too, so that it cannot be restored.
- **Fix:** None. For a superuser none is possible in stock PostgreSQL while the table stays a table, and for other roles it would put a wrong answer to every client
  in place of one to a client that bypasses the routers. `cleave check` blocks a flip if it sees such a client.
- **Test:** `test/finds/moves/direct-copy-of-old-store-is-silently-empty.py`, which is expected to fail. `TestPgDumpRefusesTablesThatTheStoreDoesNotOwn` passes.
