# Role DDL hung with two stores on one server

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** `CREATE ROLE` through a router never returned.
- **Cause.** It ran twice on one server, and the second waited for the first.
- **Fix.** `check` blocks a move to a store that shares its server with a seeded one. The manual already asked for a server of its own.
- **Test.** `test/finds/tools/role-ddl-hangs-with-two-stores-on-one-server.py`, which fails at 4c74281.
- **Cost.** None.
- **What failed.** A cluster that is laid out so already is not repaired.
