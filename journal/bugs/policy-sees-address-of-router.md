# A policy saw the router's address

- **Found by** an outside test of access, run by a model.
- **How it showed.** It showed its rows to a client elsewhere.
- **Cause.** `inet_client_addr()` described the pooled connection.
- **Fix.** The router answers it and `inet_client_port()` in a statement's own text, and refuses them in stored code.
- **Test.** `test/finds/access/policy-sees-address-of-router.py`, and "addresses" in `TestSessionsKeepTheirOwnState`.
- **Cost.** An audit trigger that calls either fails its writes until it reads a custom setting.
- **Also.** The first store's definitions are never changed, so stored code cannot be given the value.
