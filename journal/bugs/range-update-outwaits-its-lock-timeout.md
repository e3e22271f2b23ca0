# An update that names no row outwaited its lock_timeout

- **Found by:** A test of [roaming](order-fails-beside-a-restock.md).
- **How it showed:** It waited for a checkout that had been shown an id, for up to 1 s, and then succeeded. PostgreSQL gives `55P03`.
- **Cause:** Nobody knew whether it wanted that checkout's row. To raise the error would be false for any other row, and to go ahead would fail the checkout.
- **Fix:** When the time is up, the queue names the rows that it waits for, and the store says which rows the statement's condition finds. A statement whose rows
  a function, a trigger or a `WITH` picks [meets a real lock](update-under-with-outwaits-its-lock-timeout.md).
- **Test:** `test/finds/hot/range-update-outwaits-its-lock-timeout.py`.
