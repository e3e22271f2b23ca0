# An unreadable repository hid the other

- **Found by:** A reading of pgBackRest's source, by a model.
- **How it showed:** `status` did not name it, and `restore` failed although the other had everything.
- **Cause:** `info` then gives code 4, and 99 only for that repository. Points were looked for in the first alone.
- **Fix:** Whatever writes needs all repositories. `list` and `restore` use those that can be read, and warn.
- **Test:** `operator/unreadable-repository-hides-the-other.py`.
