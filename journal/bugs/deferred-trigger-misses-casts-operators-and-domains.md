# Deferred trigger misses casts operators and domains

- **Found by:** An outside test of the later batching, run by a model.
- **How it showed:** A trigger in a batch ran code that nobody had judged.
- **Cause:** Only calls by name were followed.
- **Fix:** [That batching is gone](../resolved.md#what-left-the-product). An update's triggers fire in a batch only while no operator, cast or domain has the application's code.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/deferred-trigger-misses-casts-operators-and-domains.py`.
