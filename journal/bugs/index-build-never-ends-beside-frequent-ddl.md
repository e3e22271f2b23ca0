# A copy never ended beside frequent DDL (K46)

- **Found by:** A reading of the manual against its promises, by a model.
- **How it showed:** DDL once a second kept a table of one row, whose index takes 5 s, from ever being copied.
- **Cause:** DDL that waits for the follower holds its lock in the owner, so the mover cancelled any long statement that DDL waited for, every time.
- **Fix:** After giving way twice on a table, the mover holds an advisory lock through its long statements there. A router waits for that before the DDL takes any
  lock, under the client's timeouts and cancel, so only the DDL waits. The first attempt covered the build alone, and the check of the index then never ended.
- **Test:** `test/finds/moves/index-build-never-ends-beside-frequent-ddl.py`.
- **Cost:** Such DDL waits for one index build, as it would behind `CREATE INDEX CONCURRENTLY`. DDL in a transaction that has written or locked something still
  interrupts the build.
