# A flip passed, and spanning triggers failed for DateStyle

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** After the flip, every checkout got `0A000`.
- **Cause:** Only the router looked at the setting.
- **Fix:** `routine.Unsuited` judges a session's settings for the router, and roles' defaults for `check`. Routers record the statements of such sessions.
- **Test:** `test/finds/user/flip-passes-and-spanning-triggers-fail-for-datestyle.py`.
