# A move stopped writes under a database's extra_float_digits

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** From `move` on, every write of a table got `0A000`.
- **Cause:** Code was translated early, and `check` looked at no setting.
- **Fix:** It runs untranslated until the flip, and `check` reads the defaults of each role that can run it.
- **Test:** `test/finds/routines/move-stops-writes-under-a-databases-float-digits.py`.
