# A function that dynamic SQL called was not followed

- **Found by:** An outside test of clients and SQL, run by a model. The time was found by the test for that.
- **How it showed:** After `EXECUTE format('SELECT %I($1)', handler)`, the handler's custom setting was lost, its advisory lock was taken in another store than the first, and its `now()` was that store's own.
- **Cause:** Only the caller's own strings were searched.
- **Fix:** After any dynamic SQL the router reads back the settings that stored code names, and looks for locks if any function takes one. If the schema reads the time, the store is told the transaction's, or the transaction takes the first store's.
- **Test:** `test/finds/sql/function-that-is-hard-to-read-keeps-its-effects.py`.
- **Cost:** A read of `pg_locks` after a trigger's dynamic SQL.
- **What failed:** Demanding the first store's time for its dynamic SQL. A second outside test showed that this refused transactions whose dynamic SQL reads no time (`test/finds/sql/dynamic-sql-that-reads-no-time-is-refused.py`). So the first transaction of a kind that is too late for it goes on, and [that is open](rare-forms-are-not-followed.md). Nor may the guess override a real need for another store's time, or every retry fails. So it also did, from before, when the first statement was dynamic SQL that names no table: it was taken to run in the store that the habit named.
- **What holds for the lock:** `cleave check` blocks the move if a trigger's dynamic SQL or arguments name a function that takes a lock, or if it computes a call and any function does. It used only to warn. For a function that is made later, each write whose trigger takes the lock that way gets `0A000`, and applies nothing.
