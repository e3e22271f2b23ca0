# A lone update and a holder's lock hung on a row in doubt

- **Found by:** An outside test of the barriers that statements skip.
- **Showed as:** A store was down, and had left a row in doubt in a healthy one. A lone update of that row by its key got no answer until the outage ended. Nor did a hot row's holder that locked it, and that kept its hot row meanwhile.
- **Cause:** Both run ahead of their barrier, and wait for the row in the store. Nobody waits for the barrier that `helpIfStuck` begins, so its failure ends nothing.
- **Fix:** As for [a block's update](update-hangs-on-a-row-in-doubt.md).
- **Test:** `test/finds/hot/lone-update-and-holders-lock-hang-on-a-row-in-doubt.py`
