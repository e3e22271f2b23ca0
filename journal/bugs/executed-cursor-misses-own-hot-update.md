# A cursor that was read by Execute missed its transaction's deferred update

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** Its function read the old stock, or had its write applied ahead of the update.
- **Cause:** `FETCH` runs what is deferred first, and the protocol's `Execute` of a declared cursor did not.
- **Fix:** It does.
- **Cost:** None.
- **Test:** `test/finds/hot/executed-cursor-misses-own-hot-update.py`.
