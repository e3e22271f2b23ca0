# A migration behind a concurrent index build got XX000

- **Found by:** `moves/nothing-is-lost-at-any-step.py`, with seed 2.
- **How it showed:** `ALTER TABLE ... TYPE` failed with "tuple concurrently updated".
- **Cause:** `CREATE INDEX CONCURRENTLY` unlocks its table before it commits its last change to `pg_index`. Event triggers run in between, so cleave's make a window of microseconds a wide one. None fires early enough to keep the lock.
- **Fix:** `ALTER TABLE`, `DROP` and maintenance run again. `TRUNCATE` gets `40001`, since its triggers may have run.
- **Cost:** A savepoint, and so two round trips, for those two statements, also before a split.
- **Also.** A build that deadlocked with a migration in its second store gave `08007`, though it is then made invalid in all. It now gives `40P01`.
- **Test:** `test/finds/moves/migration-behind-a-concurrent-index-gets-xx000.py`.
