# A restored first store was outranked by an old store

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** After a restore, `group apply` handed a group to the old store with no move, and confirmed rows vanished.
- **Cause.** A store was known by its name and the secret, and group ids start at 1 in each installation.
- **Fix.** The first store keeps a [roll](../roll.md) of the seeded stores, each with a random stamp. A seeded store that is not on it gives no grant, and `status` says why.
- **Test.** `test/finds/operator/restored-first-store-is-outranked-by-old-store.py`, which fails at 4c74281.
- **Cost.** None.
