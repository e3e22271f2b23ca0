# Frozen rows were taken for new ones

- **Found by:** An outside test of the operator's tools, run by a model. Its scripts were `cascade-runs-despite-disabled-triggers-in-old-database`, `old-table-is-taken-for-newborn-and-changes-stores`,
  `role-ddl-is-refused-once-a-store-is-old` and `false-errors-for-old-rows-and-tables`.
- **How it showed:** In a store past 2^31 transactions, `DISABLE TRIGGER ALL` was undone, so a reload deleted children. `ADD COLUMN` moved an empty table to another store, all DDL on roles was refused,
  and a `REPEATABLE READ` delete got `40001` on every try.
- **Cause:** `age(xmin) <= 0` stood for "written by this transaction". Freezing keeps a row's `xmin`, so that is true of about half of the old rows. Every test had used young stores.
- **Fix:** `cleave.is_recent` also asks PostgreSQL whether that id is in progress, and every such test goes through it. A child counts as too new only if its id has been given out.
- **Test:** `test/finds/tools/frozen-rows-are-taken-for-new-ones.py`.
- **Cost:** A caught error for each old row that DDL looks at and that seems to be in the future.
- **Later:** [A frozen row whose id recurs](frozen-row-with-the-running-id-is-taken-for-new.md).
