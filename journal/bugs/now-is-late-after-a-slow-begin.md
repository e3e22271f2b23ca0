# `now()` is late after a slow `BEGIN` (open)

- **Found by:** A reading of the code, by a model.
- **Showed as:** A client waits a second after `BEGIN`, and its transaction's time is that of its first statement. It is still one time in every
  store.
- **Cause:** The session's last transaction had no use for the first store, so this one is not begun there ahead of time. Its first statement is of a
  kind that has needed that store's time, and takes it however late.
- **Fix:** None. Giving `40001` past 100 ms, as an unexpected need does, is one condition in `chooseClock`, and passed the test. It was undone: it fails
  an ordinary transaction whose client only pauses, which is worse than a time that still lies within the transaction.
- **Test:** `test/finds/core/now-is-late-after-a-slow-begin.py`, which is expected to fail.
