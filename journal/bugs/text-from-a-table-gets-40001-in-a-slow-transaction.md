# A function that runs a text from a table got 40001 in a slow transaction

- **Found by:** A test that failed once on busy cores. Freezing all its processes for 130 ms at random made it fail in two runs of eight.
- **How it showed:** A transaction began in another store, and reached such a function in the first store over 100 ms later. It got `40001`, because it needed that store's time.
- **Cause:** Such a text [counts as having a keyword](dynamic-sql-takes-its-time-from-a-table.md). But a router guessed ahead only in a schema that spells one.
- **Fix:** It also guesses in a schema that has such a function.
- **Test:** `test/finds/sql/stored-text-misses-prepared-statement.py`, which now always takes that long.
