# A store that started empty halved a transaction

- **Found by** an outside test of the core, run by a model.
- **How it showed.** A coordinator asked the new, empty database about a commit in doubt, and rolled the other half back.
- **Cause.** Any database at the address, with the right secret, was taken for the store.
- **Fix.** The first store keeps a [roll](../roll.md) of the seeded stores, each with a random stamp. An empty database under the name of a seeded store gives no grant. If the first store is the empty one, it lists nobody, so every other store is refused.
- **Test.** `test/finds/core/store-that-starts-empty-halves-a-transaction.py`, which fails at 4c74281.
- **Cost.** None.
- **What failed.** A coordinator that has never reached the first store goes without the roll, so that it can settle transactions during an outage of that store. It could still be misled if a second store starts empty just then.
