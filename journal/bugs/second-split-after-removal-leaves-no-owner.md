# A second split left a group with no owner

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The flip never returned, and every client got `40001`.
- **Cause.** The old target still followed group 1 at a later epoch than the new first store's.
- **Fix.** The first store keeps a [roll](../roll.md) of the seeded stores, each with a random stamp. The old target is not on the new roll, so it is refused before any move.
- **Test.** `test/finds/operator/second-split-after-removal-leaves-no-owner.py`, which fails at 4c74281.
- **Cost.** None.
