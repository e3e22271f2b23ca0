# A report was ended by a timeout that it had lifted

- **Found by:** Comparing 50 ways to open a `REPEATABLE READ` transaction with one PostgreSQL.
- **Showed as:** `40001` after `SET LOCAL idle_in_transaction_session_timeout = 0`, and a closed session after the same for `transaction_timeout`.
- **Cause:** A connection that imports a snapshot ahead has the session's settings, and replays the transaction's own only when it is used.
- **Fix:** It runs neither timer while it waits. The router's own timers count meanwhile.
- **Test:** `test/finds/sql/report-lifts-its-timeouts.py`
