# A moved trigger took a temporary table for missing

- **Found by** an outside test of clients and SQL, run by a model.
- **How it showed.** An audit trigger that asks `to_regclass`, or catches `undefined_table`, stored 'unknown' for the user.
- **Cause.** Temporary tables are in the first store, and only a query that names one was seen to need it.
- **Fix.** Outside the first store, a statement is refused if it has dynamic SQL or looks names up, and it or its functions quote one of the session's temporary relations, or the temporary schema.
- **Test.** `test/finds/sql/moved-trigger-misses-temporary-table.py`.
- **Cost.** None for a session with no temporary relation. `cleave check` cannot foresee it.
