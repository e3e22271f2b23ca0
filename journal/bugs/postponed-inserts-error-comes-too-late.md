# A postponed insert's error comes too late

- **Found by:** Repeating an order, in a sale that has sold out.
- **Showed as:** `sold out`, where PostgreSQL gives `23505` for the order's key. That breaks the first rule for answering early.
- **Cause:** The insert waited behind any update, and behind the function's own `RAISE`. Either fails its store, so that the insert could no longer run.
- **Fix:** An update that is not deferred steps back, once the transaction has its rows, and comes again after the insert. While an insert waits, a copy tells of its error and raises it only in its next run.
- **Test:** `test/finds/hot/postponed-inserts-error-comes-too-late.py`
