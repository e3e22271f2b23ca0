# `now()` was late after a slow `BEGIN`

- **Found by:** A reading of the code, by a model.
- **Showed as:** A client waited a second after `BEGIN`, and its transaction's time was that of its first statement.
- **Cause:** The session's last transaction had no use for the first store, so this one was not begun there ahead of time. Its first statement was of
  a kind that has needed that store's time, and took it however late.
- **Fix:** Past 100 ms it takes the router's time, and gets `40001` if it does need the store's. A transaction that begins by deferring still takes a
  late time, by a reading of `chooseDeferredClock`. That is left, since it would fail the orders of clients that a sale has starved.
- **Test:** `test/finds/core/now-is-late-after-a-slow-begin.py`
- **Cost:** Such a transaction must run again, once.
