# A late need of the first store's time gets `40001` (K62) (open)

- **Found by** a reading of the project's own records, by a model.
- **How it shows.** A `READ COMMITTED` transaction fails once, with no fault.
- **Cause.** It has already used another time than that store's.
- **Fix.** A `DO` block that comes too late is rewritten to call `cleave.now()`, and so are the constant queries that it executes. The router then analyses it again, so
  whatever the rewriting has missed still gets `40001`. A slow client's transaction is [begun ahead](now-is-late-after-a-slow-begin.md) in each store that it may need.
- **Why the rest has none.** PostgreSQL cannot be told a transaction's time, and the first store's definitions must stay as clients wrote them. So once the client has seen another time,
  only an error is right. Taking every time from the first store would avoid that, for that store alone, and make all work depend on it.
- **Test.** `test/finds/core/do-block-needs-its-own-stores-time.py`. `late-need-of-the-first-stores-time-gets-40001.py` now has a stored function in place of its block, and is expected to fail.
