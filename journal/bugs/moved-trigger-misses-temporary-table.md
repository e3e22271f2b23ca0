# A moved trigger took a temporary table for missing

- **Found by** an outside test of clients and SQL, run by a model.
- **How it showed.** An audit trigger that asks `to_regclass`, or catches `undefined_table`, stored 'unknown' for the user.
- **Cause.** Temporary tables are in the first store, and only a query that names one was seen to need it.
- **Fix.** Outside the first store, a statement is refused if it has dynamic SQL or looks names up, and it or its functions quote one of the session's temporary relations, or the temporary schema.
- **Test.** `test/finds/sql/moved-trigger-misses-temporary-table.py`.
- **Cost.** None for a session with no temporary relation. `cleave check` cannot foresee it.
- **The first fix,** as an outside test of it found, took any word of a function's strings, and any value, for a name. Now the function must ask the catalog or catch the error, and the word must stand where a name could. Test: `test/finds/sql/new-refusals-spare-harmless-code.py`.
- **Also:** an outside test of the first fix wrote `unrelated-temporary-table-refuses-writes`, a case of `new-refusals-spare-harmless-code.py`.
