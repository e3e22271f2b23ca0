# A role that pg_hba.conf rejects logged in

- **Found by** an outside test of access, run by a model.
- **How it showed.** On a pooled connection, or while the first store was down.
- **Cause.** The router repeated PostgreSQL's checks but this one.
- **Fix.** Where the first store is external, each login connects there, and logins that wait together share that. While it is down, its last verdict stands.
- **Test.** `test/finds/access/role-rejected-by-pg-hba-logs-in.py`.
- **Cost.** A connection for each login. A role that a router has not seen admitted cannot log in while the first store is down.
