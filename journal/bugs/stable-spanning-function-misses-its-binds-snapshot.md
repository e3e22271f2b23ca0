# A stable function that spans stores missed its Bind's snapshot

- **Found by:** An outside test.
- **Showed as:** A portal on such a function, as asyncpg's cursors make, showed a change from after its `Bind`.
- **Cause:** A router ran the function at the first `Execute`, since one that is volatile must not run sooner.
- **Fix:** One that neither writes nor calls anything volatile runs at the `Bind`, and the portal is opened on its result.
- **Left:** A `STABLE` function that calls a volatile one still runs at the `Execute`.
- **Cost:** Its errors and notices come at the `Bind`, if no `Execute` follows that at once.
- **Test:** `test/finds/routines/stable-spanning-function-misses-its-binds-snapshot.py`
