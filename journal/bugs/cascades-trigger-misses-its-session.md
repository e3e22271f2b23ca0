# A cascade's trigger ran as if in another session

- **Found by** an outside test of the core, run by a model.
- **How it showed.** It logged another session's user from an `IMMUTABLE` function, stored another session's `currval`, and its `SET LOCAL` reached no other store.
- **Cause.** A cascade between stores had its own short list of what goes before and after a statement.
- **Fix.** It uses a statement's own (`QueueAhead`, `keepLeftovers`). So a `currval` from an earlier transaction is refused, as in any other stored code.
- **Test.** `cascades-trigger-stores-another-sessions-tenant.py`, `cascades-trigger-gets-another-sessions-currval.py` and `cascades-trigger-loses-its-local-setting.py` in `test/finds/sql`.
