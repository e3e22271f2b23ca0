# A direct migration that was open at the first seeding was lost

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** After the flip a trigger ran a function's old code, and nothing had warned.
- **Cause:** Until a database is split no DDL is stray, and only a router's held seeding off. So the dump lacked it, and it committed unnoticed. A snapshot from
  before the split hid that from the event trigger in the same way.
- **Fix:** A direct connection's DDL holds seeding off too, and is stray if it cannot. Whether the database is split is read from a file's size, which no snapshot
  hides.
- **A first version** used the lock that a backup takes too, so DDL during a backup counted as stray.
- **Test:** `test/finds/moves/direct-migration-open-at-first-seeding-is-lost.py`.
- **Cost:** The first move waits for such a transaction.
