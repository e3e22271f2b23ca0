# Order that changes its referenced key never commits

- **Found by:** An outside test of the later batching, run by a model.
- **How it showed:** An order that renumbered its own row got `40001` at each `COMMIT`.
- **Cause:** Under a `BEFORE` trigger the update was not seen to change a key, so it ran as a branch, ahead of its deferred child.
- **Fix:** No statement is a branch if it or its triggers may take the parent of a pending row.
- **Cost:** That order is a holder.
- **Test:** `test/finds/hot/order-that-changes-its-referenced-key-never-commits.py`.
