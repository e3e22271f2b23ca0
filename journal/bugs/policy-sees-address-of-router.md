# A policy saw the router's address

- **Found by** an outside test of access, run by a model.
- **How it showed.** It showed its rows to a client elsewhere.
- **Cause.** `inet_client_addr()` described the pooled connection.
- **Fix.** The router answers it and `inet_client_port()` in a statement's own text. For stored code it sends a signed value to the transaction's stores, and the built-in functions get a body in SQL that reads it (`65_address.sql`). The planner inlines that, although a call by OID still runs the C function.
- **Test.** `test/finds/access/policy-sees-address-of-router.py`, and "addresses" in `TestSessionsKeepTheirOwnState`.
- **Cost.** One more query for each store of such a transaction. The first use changes two rows of `pg_proc`, and adds `pg_catalog.cleave_client`. The runbook's removal puts them back, and they change nothing if it does not.
- **What failed.** The first fix refused stored code, which broke ordinary audit triggers. Rewriting definitions, as for `now()`, cannot serve the first store. Without a superuser, and in a procedure that commits, the refusal stays.
