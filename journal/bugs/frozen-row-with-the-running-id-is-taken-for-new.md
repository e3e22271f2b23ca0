# A frozen row with a running transaction's id is taken for new (open)

- **Found by:** A reading of [an earlier fix](frozen-rows-are-taken-for-new-ones.md), by a model. It was then reproduced by setting a store's counter round.
- **How it shows:** A transaction has the id that made a foreign key 2^32 transactions earlier. Its `DISABLE TRIGGER ALL` is undone, so its reload deletes the children.
- **Cause:** `cleave.is_recent` goes by `xmin`, which a frozen row keeps, and SQL cannot see that a row is frozen.
- **Fix:** None. It takes one of a few ids in 4 billion, and DDL on that very object.
- **What failed:** Before its first DDL, a transaction in a store that has wrapped looked through `pg_constraint` for its own id, and got `40001` if it was there. That passed the script, and
  was not kept, because it mends no more than the script. The ids of later subtransactions are not known then, other transactions' count too, DDL in a function has no such first step, and each
  of a dozen catalogs would be read in full for every migration.
- **Test:** `test/finds/tools/frozen-row-with-the-running-id-is-taken-for-new.py`, which is expected to fail.
