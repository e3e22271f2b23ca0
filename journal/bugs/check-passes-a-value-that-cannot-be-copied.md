# Check passed a value that cannot be copied

- **Found by:** A review of the known bugs.
- **Showed as:** A move failed its verification on a time that a dropped `moddatetime` trigger had stamped.
- **Cause:** `check` looked at no value, and not at the types that capture refuses.
- **Fix:** It blocks those types, and tries the values of doubtful columns, as their table's owner.
- **Cost:** Up to 2 s for a check of a group with such a column. A value beyond that is met by the move, which fails with nothing changed.
- **Test:** `test/finds/moves/check-passes-a-value-that-cannot-be-copied.py`.
