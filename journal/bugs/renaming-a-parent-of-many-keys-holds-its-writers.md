# Renaming a parent of many keys between stores holds its writers

- **Found by:** An outside test.
- **Showed as:** 20 s, on saturated cores.
- **Cause:** Each key's functions have the tables' names in them, so a rename makes about 30 of them anew in each store, under the table's lock. For each, an event trigger searched all of `pg_proc` for functions that the command might name.
- **Fix:** In part. That search is skipped for cleave's own commands. With 150 keys, a rename took 19.8-23.4 s of the first store's CPU before and 5.2-8.5 s after (six runs each, on a busy machine).
- **Test:** `test/finds/sql/rename-holds-writers-for-each-key.py`, which is expected to fail. On busy cores one key took 0.58 s, and 30 took 3.86 s.
- **Left:** About 50 ms for each key, spread evenly over the commands and their other event triggers. A rename of the parent changes only about half of a key's functions, so remaking just those would save the rest.
