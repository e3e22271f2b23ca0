# A queue for connections refuses work although it moves

- **Found by:** A sale day on six cores.
- **Showed as:** 367 reads got `40001` in one second, just after a cold start with 768 clients. One PostgreSQL fails none.
- **Cause:** A queue shed its waiters once one had waited 0.7 s, and none waited over 10. Transactions that went on to a full store were refused too.
- **Fix:** Only a queue that has stood still for 10 s gives up, since it may be waiting for one of its own waiters. Transactions that go on to a crowded store [wait in a line of their own](../logins.md#one-full-store).
- **Cost:** A lasting overload now takes all of an application's connections, as it does on one PostgreSQL. `statement_timeout` ends such a wait.
- **Test:** `test/finds/sale/steep-overload-waits-its-turn.py`, and those of `internal/store/pool/slots_test.go`
