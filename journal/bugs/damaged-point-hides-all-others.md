# One damaged restore point hid all the others

- **Found by:** a reading of the project's code, by a model.
- **Showed as:** every restore failed if the first or the last point had a damaged file.
- **Cause:** the survey reads those two, and gave up at any error.
- **Fix:** such a point is spoiled.
- **Test:** `test/finds/operator/damaged-point-hides-all-others.py`.
