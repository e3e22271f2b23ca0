# Check passed a row that no call can return

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A trigger with `ROW(..., now())` got `0A000`.
- **Cause:** Only a run learnt its calls' types.
- **Fix:** `check` has a store describe each call, and gives the columns to the function that judges them in a run.
- **Test:** `test/finds/routines/check-passes-a-row-that-no-call-can-return.py`.
