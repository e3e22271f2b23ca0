# A notification was lost in its LISTEN's transaction

- **Found by** an outside test of clients, run by a model.
- **How it showed.** The session never got it.
- **Cause.** The router subscribed after the commit.
- **Fix.** It subscribes before, and leaves again if the commit fails. `UNLISTEN` drops what waits.
- **Test.** `test/finds/clients/notification-lost-when-listen-is-in-its-transaction.py`, and "listeners" in `TestSessionsKeepTheirOwnState`.
