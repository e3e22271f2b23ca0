# The protocol's Close left a declared cursor open

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `FETCH` still worked afterwards.
- **Cause.** Close looked only among portals that Bind had made.
- **Fix.** It closes the cursor in its store.
- **Test.** "portals" in `TestSessionsKeepTheirOwnState`.
