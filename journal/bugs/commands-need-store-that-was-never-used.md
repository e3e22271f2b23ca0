# Commands failed while a store was down that had never been used

- **Found by:** A reading of the code, by a model.
- **How it showed:** With a spare store down, `backup` failed, `reconcile` never answered, and DDL got `40001` on a router that had started since.
- **Cause:** Each asked every store in the cluster file whether it was seeded. So did the return of foreign keys after a move, and the tidying after a failed index build.
- **Fix:** All ask the first store's roll, in `Store.IsSpare`. A command still gives an unknown store a second to answer, so that a first store that has lost its data
  is not backed up as if it were whole. A roll that an upgrade has begun is trusted once that upgrade has reached every store.
- **Test:** `test/finds/moves/commands-need-store-that-was-never-used.py`.
- **Cost:** A command takes a few seconds longer while such a store is down.
