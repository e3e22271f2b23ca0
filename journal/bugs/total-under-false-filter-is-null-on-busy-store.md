# A total under a false filter was NULL

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** `count(*) ... WHERE 1=0` over another store's table gave `NULL` or no row, if that store was busy.
- **Cause.** A fetch under a false filter is skipped. It kept that mark when it became the fetch of one row of totals.
- **Fix.** The mark goes with the filters.
- **Test.** `test/finds/sql/total-under-false-filter-is-null-on-busy-store.py`, and `TestRandomStatementsOverEmptyTablesInBusyStores`.
