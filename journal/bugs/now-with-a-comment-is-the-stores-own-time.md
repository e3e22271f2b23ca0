# `now /* a */ ()` in a function is the store's own time

- **Found by:** An outside test of SQL across stores, run by a model.
- **Showed as:** In a moved function, a call with a comment in it, or `app.pg_catalog.now()`, differed from the transaction's `now()`. A comment before
  the precision of `current_time` left the function with a syntax error.
- **Cause:** `cleave.shared` matched calls in the source as it stood, with only white space between their tokens.
- **Fix:** It matches them in a copy whose comments and strings are blanked, and edits the source at the same places.
- **Test:** `test/finds/sql/move-changes-strings-in-functions.py`
- **Cost:** None.
