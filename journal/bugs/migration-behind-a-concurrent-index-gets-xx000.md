# A migration behind a concurrent index build got XX000

- **Found by:** `moves/nothing-is-lost-at-any-step.py`, with seed 2.
- **How it showed:** `ALTER TABLE ... TYPE` failed with "tuple concurrently updated".
- **Cause:** `CREATE INDEX CONCURRENTLY` unlocks its table before it commits its last change to `pg_index`. Event triggers run in between, so cleave's make a window of microseconds a wide one. None fires early enough to keep the lock.
- **Fix:** `ALTER TABLE` and maintenance get `40001` for it. `TRUNCATE` and `DROP` still get PostgreSQL's error.
- **Test:** `test/finds/moves/migration-behind-a-concurrent-index-gets-xx000.py`.
