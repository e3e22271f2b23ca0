# Check said that a spanning trigger's update locks its row

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** It advised writing the update that was there.
- **Cause:** Calls were never deferred, and that was the reason given for any holder that has none.
- **Fix:** [Batching the calls](../routines.md#batching-the-calls) had cured the script.
- **Test:** `test/finds/user/check-says-a-spanning-triggers-update-locks-its-row.py`.
