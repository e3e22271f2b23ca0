# Deferred trigger misses a call written as a field

- **Found by:** An outside test of the later batching, run by a model.
- **How it showed:** A trigger stored values that lacked its transaction's rows and settings.
- **Cause:** `(NEW).f` was not seen to be a call.
- **Fix:** [That batching is gone](../resolved.md#what-left-the-product).
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/deferred-trigger-misses-a-call-written-as-a-field.py`.
