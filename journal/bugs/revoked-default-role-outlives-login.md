# A revoked default role outlived the login

- **Found by** an outside test of access, run by a model.
- **How it showed.** New sessions still ran as it.
- **Cause.** A pooled connection keeps the role of its start.
- **Fix.** A change in the user's memberships retires its connections at the next login.
- **Test.** `test/finds/access/revoked-default-role-outlives-login.py`.
