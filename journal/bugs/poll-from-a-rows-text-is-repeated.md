# A poll from a row's text is repeated

- **Found by:** An outside test.
- **Showed as:** A job runner read a slot by a statement from a row. It was told that it had succeeded, and all the changes were gone.
- **Cause:** Such a call counts as acting outside its transaction only if the database has a function for that which is not built in.
- **Fix:** Open.
- **Test:** `test/finds/clients/poll-from-a-rows-text-is-repeated.py`
