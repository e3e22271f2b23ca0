# A late need of the first store's time gets `40001` (K62) (open)

- **Found by** a reading of the project's own records, by a model.
- **How it shows.** A `READ COMMITTED` transaction fails once, with no fault.
- **Cause.** It has already used another time than that store's.
- **Fix.** None. PostgreSQL cannot be told a transaction's time, and dynamic SQL cannot be rewritten, so once the client has seen another time only an
  error is right. Beginning every transaction in the first store would cover that store alone, and make all work depend on it. One cause is
  [mended](K24-K25.md): a slow client's transaction is now begun in the first store even if the router must first take a lease there.
- **Test.** `test/finds/core/late-need-of-the-first-stores-time-gets-40001.py`, which is expected to fail.
