# A late need of the first store's time got `40001` (K62)

- **Found by** a reading of the project's own records, by a model, and later in cold sales.
- **How it showed.** A `READ COMMITTED` transaction failed once, with no fault.
- **Cause.** It had already used another time than that store's, whose code could not be told one.
- **Fix.** [`now()` has a body](../time.md) that reads what the router tells any store.
- **What it left.** [`CURRENT_TIMESTAMP` and its like](keyword-in-the-first-store-gets-40001.md) in the first store's stored code.
- **Test.** `test/finds/core/late-need-of-the-first-stores-time-gets-40001.py`.
