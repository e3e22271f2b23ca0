# A write with a row limit always got 40001 beside a spanning BEFORE trigger

- **Found by:** a tester, with asyncpg's `fetchrow`.
- **Showed as:** `UPDATE ... RETURNING` of one row failed on every try.
- **Cause:** The router compares the rows that were written with those whose triggers it has run. A suspended portal has no count, which was read as 0.
- **Fix:** Such a portal has written at least as many rows as its limit. If more were expected, nothing tells, and it gets `0A000`.
- **Cost:** That refusal, which `check` cannot foresee.
- **Test:** `routines/before-trigger-fails-a-write-with-a-row-limit.py`
