# An update with a BEFORE trigger across stores chooses its rows twice

- **Found by:** Updating a row that is picked by `random()`.
- **Showed as:** `40001` with no rival, at nearly every try. Nothing is applied. Beside rivals, `SKIP LOCKED` can pick another row too.
- **Cause:** The second round runs the client's condition again, and must find all the rows of the first.
- **Fix:** Open. The second round could name the rows by `ctid`, since they are locked.
- **Test:** `test/finds/sql/before-triggers-update-chooses-its-rows-twice.py`
