# Check passes a default of current_user

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** `check` passes a spanning function with a parameter `DEFAULT current_user` that compares, sorts or changes the case of a text, unless a call is recorded. After the flip, calls that leave the default get `0A000`.
- **Cause:** `Survey.Function` passes `NULL` for every parameter, and never sees a default's collation.
- **Fix:** `check` also judges a call that leaves out every default.
- **Test:** `test/finds/routines/check-passes-a-default-of-current-user.py`.
