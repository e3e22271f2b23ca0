# Old orphans, and DDL beside a deferred check, differed from PostgreSQL

- **Found by:** An outside test of hot rows and keys, run by a model.
- **Showed as:** Under a `NOT VALID` key between stores, an old orphan failed the deferred check of a child that had been inserted and deleted again, and its
  own second update in a transaction passed. With a check pending, dropping the child's partition passed and detaching it got `55006`.
- **Cause:** A check knew only a key's value and its root table. The key trigger fired only for a changed key, and PostgreSQL's also for a row that the transaction has written.
- **Fix:** Under such a key only the transaction's own rows fail a check, and the router has the trigger fire for those again. A note names its partition. A detached
  partition's new key takes the pending checks along.
- **Test:** `test/finds/sql/old-orphans-and-pending-checks-differ.py`
- **Cost:** One small query in the pipeline of each update of a `NOT VALID` key's child.
