# A frozen row with a running transaction's id was taken for new

- **Found by:** A reading of [an earlier fix](frozen-rows-are-taken-for-new-ones.md), by a model. It was then reproduced by setting a store's counter round.
- **How it showed:** A transaction had the id that made a foreign key 2^32 transactions earlier. Its `DISABLE TRIGGER ALL` was undone, so its reload deleted the children.
- **Cause:** `cleave.is_recent` goes by `xmin`, which a frozen row keeps, and SQL cannot see that a row is frozen.
- **What failed:** Before its first DDL, a transaction looked through `pg_constraint` for its own id, and got `40001` if it was there. That mends no more than the script: the ids of
  later subtransactions are not known then, and DDL in a function has no such first step.
- **Fix:** The collision is removed. An old id seems to lie in the future for 2^31 transactions before it recurs, and a coordinator writes such catalog rows again: when it starts, and every 2^28 transactions.
- **Test:** `test/finds/tools/frozen-row-with-the-running-id-is-taken-for-new.py`.
