# A stable function that spans stores runs at its Bind

- **Found by:** a tester of [the fix for its snapshot](stable-spanning-function-misses-its-binds-snapshot.md), which caused it.
- **Showed as:** It missed a `SET` between `Bind` and `Execute`, and its error failed a transaction that never executed it.
- **Cause:** The router can give its queries the Bind's snapshot only by running them then.
- **Fix:** **Open.** We kept that fix, since a write between the two is far commoner than a `SET`. Both need a snapshot that is held in each store for a portal.
- **Cost:** None.
- **Test:** `routines/stable-spanning-function-runs-at-its-bind.py`, which is expected to fail
