# Deferred insert stores another session's tenant

- **Found by:** An outside test of the later batching, run by a model.
- **How it showed:** 34 of 40 orders had another session's tenant.
- **Cause:** The planner folded a default's `IMMUTABLE` function, which reads a setting, into a rehearsal's shared plan.
- **Fix:** [That batching is gone](../resolved.md#what-left-the-product).
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/deferred-insert-stores-another-sessions-tenant.py`.
