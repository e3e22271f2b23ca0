# A holder that only seemed to miss failed an open order

- **Found by:** A tester of the hot rows' lines.
- **Showed as:** `ends > CURRENT_TIMESTAMP` skipped the queue, and an open order got `40001`.
- **Cause:** [The look at its condition](holder-that-misses-waits-for-the-row.md) had a later time than its transaction.
- **Fix:** A condition with such a keyword, or a statement with a word for a time, gets no look.
- **Cost:** Those wait for a row that they miss. A row that comes to match in the round trip between the look and the statement still fails its open tickets.
- **Test:** `test/finds/hot/holder-that-only-seems-to-miss-fails-an-open-order.py`
