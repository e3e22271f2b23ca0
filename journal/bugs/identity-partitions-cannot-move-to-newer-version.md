# Identity partitions could not move to a newer version

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The move was undone for drift.
- **Cause.** From 17 on a partition's column is an identity too.
- **Fix.** Only the root's is compared.
- **Test.** `test/finds/tools/identity-partitions-cannot-move-to-newer-version.py`, which fails at 4c74281.
- **Cost.** None.
