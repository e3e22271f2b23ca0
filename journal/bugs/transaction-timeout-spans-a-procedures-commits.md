# `transaction_timeout` was timed over a whole procedure

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** 4 of 10 short transactions ran. Fifteen cases, written from PostgreSQL's rules for the timer, then all differed.
- **Cause:** The router took the limit to be the present value less the transaction's age. PostgreSQL has a timer, which a `SET` starts or stops and never moves, and which any error stops.
- **Fix:** The router keeps a deadline by those rules, times the commit too, and ends the session with one `FATAL`. A statement that commits or sets the timeout inside is timed by its store alone, whose `25P04` now ends the session where it used to read as a failover. A `SET` to 0 goes to every participant at once.
- **Test:** `test/finds/clients/transaction-timeout-spans-a-procedures-commits.py`
- **A second reader** found two more moments. The timer starts at a Parse, where the router has no transaction yet. And a rollback to a savepoint that takes the value back to 0 leaves it running, but PostgreSQL then ignores it.
