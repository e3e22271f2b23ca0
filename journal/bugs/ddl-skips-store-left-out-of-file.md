# DDL skipped a store that was left out of the file

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** A migration was confirmed and never reached the owner.
- **Cause.** Each process took its own cluster file for the whole cluster.
- **Fix.** The first store keeps a [roll](../roll.md) of the seeded stores, each with a random stamp. DDL, `backup` and `status` refuse a file that lacks one of them. `reconcile` takes a store that holds no group off the roll.
- **Test.** `test/finds/operator/ddl-skips-store-left-out-of-file.py`, which fails at 4c74281.
- **Cost.** A store that is gone needs a `cleave reconcile` before the next DDL.
