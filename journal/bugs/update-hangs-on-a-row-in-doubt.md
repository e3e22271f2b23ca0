# An update hung on a row in doubt

- **Found by:** An outside test of d156896f. 6b39bc26 gave `40001` at once.
- **Showed as:** With a decider down, a block's update by key got no answer for as long as the outage lasted.
- **Cause:** The update runs ahead of its barrier, and waits for the row. The barrier that it begins after 50 ms failed, and nobody heard. A holder's lock by key had the same gap.
- **Fix:** That barrier's failure interrupts the statement, which then gets what it would have got behind the barrier. Every write that runs ahead begins one.
- **Cost:** None.
- **Test:** `test/finds/core/update-hangs-on-a-row-in-doubt.py`
