# Differential backups never expire if one is kept

- **Found by:** A tester of the latest fixes, a model.
- **Showed as:** Each `backup --type=diff` read the whole stanza, and then said to take a later backup first.
- **Cause:** `keeper.canDoWithout` does not give `errNoLaterPoint` for the backup that a restore would take, so no later point is taken.
- **Fix:** open.
- **Test:** `test/finds/operator/differential-backups-never-expire-with-one-kept.py`.
