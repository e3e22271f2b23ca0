# Dynamic SQL got the placeholder's statistics

- **Found by** an outside test of faults, run by a model.
- **How it showed.** `reltuples` was -1 for 1,000 rows. Sizes and counters were the placeholder's too, and `pg_tablespace_size` counted one store.
- **Cause.** Only parsed statements were judged.
- **Fix.** Sizes and counters come from functions, which [the store](../dynamic-reads.md) guards. For the columns of `pg_class` and `pg_stats`, the router searches strings and arguments. It adds the other stores' tables to a tablespace's size.
- **Test.** `test/finds/sql/dynamic-sql-gets-the-placeholders-statistics.py`.
- **Cost.** A function or view that asks for a database's or tablespace's size is refused.
