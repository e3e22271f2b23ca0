# A pooled connection's timeout ended an active session

- **Found by** an outside test of clients, run by a model.
- **How it showed.** 57P02 or 08007.
- **Cause.** The store timed the free connection out, and it was lent unchecked.
- **Fix.** A connection that goes back stops the store's timer. One that has been free for 10 ms is checked for unread bytes before it is lent.
- **Test.** `test/finds/clients/active-session-ended-by-idle-timeout-of-pooled-connection.py`, and "ended connections" in `TestSessionsKeepTheirOwnState`.
