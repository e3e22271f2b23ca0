# A repeated restore kept later data

- **Found by:** An outside test, by a model.
- **Showed as:** It printed "Restored", and did nothing.
- **Cause:** The note of the first restore stayed when the store ran. An external store had the same mistake.
- **Fix:** The note counts only until a server has started there, or in an external store until any transaction has written. `teams/restore-with-an-external-store.py` tests that.
- **Test:** `operator/repeated-restore-says-restored-and-keeps-later-data.py`.
