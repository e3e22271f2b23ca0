# A paused mover kept the outbox locked

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** DDL and flips hung, although the other mover was well.
- **Cause:** The transaction that drops an outbox took three round trips, and a router's wait for the relay had no limit on a lock.
- **Fix:** That transaction is one message, and the router's 5 s cover its queries.
- **Test:** `test/finds/differ/paused-mover-keeps-the-outbox-locked.py`.
