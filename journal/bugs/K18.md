# 'now' in stored text is the store's own time (open)

- **Found by:** The project's own records.
- **Showed as:** A text column with `'now'`, cast to a time, differs from the transaction's `now()`.
- **Cause:** PostgreSQL parses the word in the store, where the router never sees it.
- **Fix:** None. Taking the store's time for every cast from text would give ordinary transactions `40001`. Wrapping each cast would miss views and
  functions.
- **Test:** `test/finds/core/stored-now-is-the-stores-own-time.py`, which is expected to fail
- **Cost:** None.
