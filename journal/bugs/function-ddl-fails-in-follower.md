# Replacing a function failed in the follower

- **Found by:** The generator of schema changes, `test/finds/moves/random-ddl-in-each-phase.py`, at its second seed.
- **How it showed:** `CREATE OR REPLACE FUNCTION` got XX000, "tuple concurrently updated", just after a `TRUNCATE` of a moving table whose generated column calls it.
- **Cause:** To truncate, index or analyze a copy, the mover gives its functions a `search_path` for one transaction, by changing their rows.
- **Fix:** The mover locks those functions' names first, and an event trigger has DDL wait for the names in its text. One lock for all functions would have let any
  such DDL interrupt any index build.
- **Test:** That generator, whose usual seed is the second. At 4c74281 two of its first three seeds fail.
- **Cost:** A look at `pg_proc` for DDL on functions and for grants, in a store that follows.
