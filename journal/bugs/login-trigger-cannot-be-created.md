# Creating a login trigger waited for itself

- **Found by** a CI run under load.
- **How it showed.** 40001 after 10 s: "read the types of store s1".
- **Cause.** That DDL locks new connections out until it commits, and the router opened one meanwhile to read the store's OIDs.
- **Fix.** The router reads them before DDL on an event trigger.
- **Test.** `test/finds/access/login-trigger-is-skipped.py`, which creates its trigger through a router that has not used that store.
