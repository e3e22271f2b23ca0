# 'now' in stored text was the store's own time

- **Found by:** The project's own records.
- **Showed as:** A text column with `'now'`, cast to a time, differed from the transaction's `now()`.
- **Cause:** PostgreSQL parses the word in the store, where the router never sees it.
- **Fix:** A statement's own cast goes through `cleave.spelled`. For views, functions, arrays and built-in functions, [the types' input functions](../time.md#the-word-now) get a wrapper.
- **Test:** `test/finds/core/stored-now-is-the-stores-own-time.py` and `stored-now-in-a-view-is-the-stores-own-time.py`.
- **Cost:** Such a statement fixes its transaction's time, as `now()` does. The wrapper makes soft errors hard: `bad-time-is-a-hard-error.py` is expected to fail.
- **Looked at again (N81), by reading:** Only C can report a soft error. A body for `pg_input_is_valid` would pass the script, and leave `ON_ERROR` and `JSON_VALUE`, which call no function. Without the wrapper, each such cast needs its store's own time, which was tried. So nothing was changed.
