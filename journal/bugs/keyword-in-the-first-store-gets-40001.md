# Keyword in the first store gets 40001

- **Found by:** The known issues (N80), and an outside test of SQL, run by a model. CI most likely met it in `stored-text-misses-prepared-statement` (N92).
- **How it showed:** A transaction that had read its time, or was 100 ms old, got `40001` when it came to `CURRENT_TIMESTAMP` or to dynamic SQL in the first store.
- **Cause:** Only the first 32 transactions of a kind take that store's time in case they need it.
- **Fix:** Every block now reserves a connection there, on which only `BEGIN` and the query for the time have run. The transaction does not count it as begun, so no savepoint or commit waits for it.
  The one wait, for that query, ends when the store's lease does.
- **Later:** [Sales and crowded pools](crowd-loses-the-first-stores-time.md).
- **What failed:** Every transaction took the first store's time while that had such code. That passed the script, but a hang of that store then stopped the other stores' clients for 20 s, as an outside test showed with `core/first-stores-hang-fails-other-stores-transactions.py`. So it was undone.
- **Test:** `core/keyword-in-the-first-store-gets-40001.py`, `core/first-stores-time-is-held-in-reserve.py` and `sql/slow-transaction-gets-40001-for-dynamic-sql.py`.
- **Cost:** In such a schema, a round trip and a connection to the first store for each block that begins elsewhere. Not timed.
