# A trigger with a CASE stopped its move

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** `pg_get_triggerdef` showed cleave's condition, so the stores' schemas differed.
- **Cause:** The pattern that hides it wanted a space ahead of the application's.
- **Fix:** It takes a line break too. `WHEN (true)` and a domain's column keep their text as well.
- **Test:** `test/finds/routines/trigger-with-a-case-stops-its-move.py`.
