# A late cancel hit another session

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** Another client's write got 57014.
- **Cause.** The router gave up on a slow cancel request, and lent the connection on.
- **Fix.** Such a connection is closed when it goes back.
- **Test.** `test/finds/clients/late-cancel-hits-another-session.py`.
