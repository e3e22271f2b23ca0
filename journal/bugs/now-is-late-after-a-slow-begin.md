# `now()` is late after a slow `BEGIN`

- **Found by:** A reading of the code, by a model.
- **Showed as:** A client waits a second after `BEGIN`, and its transaction's time is that of its first statement.
- **Cause:** The session's last transaction had no use for the first store, so this one was not begun there ahead of time. Its first statement was of a
  kind that has needed that store's time, and took it however late.
- **Fix:** A client that is silent 50 ms after `BEGIN` is begun in every store whose time the router has ever needed. Its first statement keeps the one
  that its habit names, and gives up the others. If that store had no primary or no free connection, the transaction takes the router's time, and
  gets `40001` only if it does need the store's.
- **What failed:** `40001` for every such transaction past 100 ms. It passed the test, and failed ordinary clients that only pause.
- **Test:** `test/finds/core/now-is-late-after-a-slow-begin.py`, which no longer accepts `40001`.
- **Cost:** Such a client holds those connections while it pauses.
