# A borrower sees an order that other connections still miss

- **Found by:** Reading, when [loans](../loans.md) were designed.
- **How it showed:** A client was shown a hot row's value with the orders ahead in it. A transaction that began afterwards on another connection missed those until their batch was decided, against P6.
- **Cause:** A row is handed on before the decision, and a barrier waits only for what is decided.
- **Fix:** Under [a licence](../licences.md), statements first wait for the orders that have been shown. Where they cannot, the borrowers get `40001`.
- **Tests:** `borrower-sees-an-order-that-others-miss.py` and `every-reader-sees-what-a-borrower-was-shown.py` in `test/finds/hot`, `models/loan.pml`, and the queue's simulation.
