# Keyword in the first store gets 40001

- **Found by:** The known issues (N80), and an outside test of SQL, run by a model. CI most likely met it in `stored-text-misses-prepared-statement` (N92).
- **How it showed:** A transaction that had read its time, or was 100 ms old, got `40001` when it came to `CURRENT_TIMESTAMP` or to dynamic SQL in the first store.
- **Cause:** Only the first 32 transactions of a kind took that store's time in case they needed it.
- **Fix:** While the first store has such code, all do. Deferred orders in a crowd still go by habit, since a connection for each would bring the convoy back. So does a keyword that another store cannot replace, and for those two the 100 ms remain: a later `now()` would be a wrong answer.
- **Test:** `core/keyword-in-the-first-store-gets-40001.py` and `sql/slow-transaction-gets-40001-for-dynamic-sql.py`. `core/keyword-in-a-moved-rule-gets-40001.py` is expected to fail.
- **Cost:** In such a schema, a round trip and a connection to the first store for each transaction of several statements. A failover there can then fail it.
