# A borrower sees an order that other connections still miss (open)

- **Found by:** Reading, when [loans](../loans.md) were designed.
- **How it shows:** A client is shown a hot row's value with the orders ahead in it. A transaction that begins afterwards on another connection misses those until their batch is decided, which breaks P6.
  The borrower's own later statements, errors and rollback wait for them.
- **Cause:** A row is handed on before the decision, and a barrier waits only for what is decided.
- **Meanwhile:** Loans are off by default.
- **Not built:** While a table has loans, barriers and cuts could also wait for the members whose values have been lent, with optimistic reads off. Each read would then take about a batch longer.
  Lending only after the decision closes it too, and gave a third of the rate in a prototype.
- **Test:** `test/finds/hot/borrower-sees-an-order-that-others-miss.py` is expected to fail.
