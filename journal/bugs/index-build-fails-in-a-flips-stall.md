# A concurrent index build was refused at its end by a flip

- **Found by:** A run of index changes beside flips, made to look for [another bug](moves-load-refused-for-drift.md).
- **How it showed:** `CREATE UNIQUE INDEX CONCURRENTLY` got `40001`, "is handing over group", and left an invalid index, which `IF NOT EXISTS` then passed over.
- **Cause:** A flip waits for a build once its index is in a catalog. One that began after the flip's check did not count as a writer, so the fence went up under it.
- **Fix:** On a moving table, such a statement enters its group as a write does. The flip backs off, and its next check finds the build.
- **Test:** `test/finds/moves/index-build-fails-in-a-flips-stall.py`.
- **Cost:** While a build waits for its first lock, each attempt at a flip holds the writers for up to 400 ms.
