# A copy's index build waited for autovacuum

- **Found by:** Reading.
- **How it showed:** While autovacuum worked on the freshly copied table, which takes hours on a large one, no index was built.
- **Cause:** Autovacuum gives way only to a waiter that has reached `deadlock_timeout`, 1 s. The mover gives up after 100 ms.
- **Fix:** It checks for deadlocks after 20 ms, whenever its lock conflicts with autovacuum's.
- **Test:** `TestAnIndexBuildDoesNotWaitForAutovacuum`.
