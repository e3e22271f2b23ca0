# A long statement waited for an unrelated lock

- **Found by:** A tester of [the router's budget](../memory.md), which caused it.
- **Showed as:** Five inserts of 8 MB that waited for one table's lock stopped every other statement of about that size. So did one client that stalled in the middle of a query, and a pipeline waited for room that it held itself.
- **Cause:** A share counted in full for as long as its statement lasted.
- **Fix:** After a second it counts against an annex, and no longer against its room.
- **Left:** Once about 160 MB of such parameters are waiting, others of their size wait too, or get `53200`.
- **Cost:** More memory at worst. The statement that finds a room full of waiters loses up to a second.
- **Test:** `test/finds/limits/long-statement-waits-for-an-unrelated-lock.py`, with `long-statement-waits-for-a-stalled-sender.py` and `pipeline-waits-for-its-own-room.py` beside it
