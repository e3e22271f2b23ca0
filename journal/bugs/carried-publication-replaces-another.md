# One carried publication replaced another

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** after a second flip a table was in no publication.
- **Cause:** `changes` and `changes_g1e2` got the same successor.
- **Fix:** the second gets a number in its name.
- **Test:** `test/finds/clients/carried-publication-replaces-another.py`.
