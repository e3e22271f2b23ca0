# A late need of the first store's time gets `40001` (K62) (open)

- **Found by** a reading of the project's own records, by a model.
- **How it shows.** A `READ COMMITTED` transaction fails once, with no fault.
- **Cause.** It has already used another time than that store's.
- **Fix.** None was attempted.
- **Test.** `test/finds/core/late-need-of-the-first-stores-time-gets-40001.py`, which is expected to fail.
