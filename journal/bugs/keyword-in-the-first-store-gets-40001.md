# Keyword in the first store gets 40001

- **Found by:** The known issues (N80), and an outside test of SQL, run by a model. CI most likely met it in `stored-text-misses-prepared-statement` (N92).
- **How it showed:** A transaction that had read its time, or was 100 ms old, got `40001` when it came to `CURRENT_TIMESTAMP` or to dynamic SQL in the first store.
- **Cause:** Only the first 32 transactions of a kind take that store's time in case they need it.
- **Fix:** **Still open.** Only [the case of dynamic SQL in a new kind of transaction](text-from-a-table-gets-40001-in-a-slow-transaction.md) is fixed. The 100 ms remain, since a later `now()` would be a wrong answer.
- **What failed:** Every transaction took the first store's time while that had such code. That passed the script, but a hang of that store then stopped the other stores' clients for 20 s, as an outside test showed with `core/first-stores-hang-fails-other-stores-transactions.py`. So it was undone. It needs a way to give up on a statement that has been sent, within about 100 ms.
- **Test:** `sql/slow-transaction-gets-40001-for-dynamic-sql.py`. `core/keyword-in-the-first-store-gets-40001.py` and `core/keyword-in-a-moved-rule-gets-40001.py` are expected to fail.
- **Cost:** None.
