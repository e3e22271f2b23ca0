# New table owned by no store

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** Every use of the table got `0A000`, also after `finish`.
- **Cause:** Each store decided by its own pairing whether the table follows its sequence, and the first store was no party to that move.
- **Fix:** The table follows its sequence whenever the group is not at rest in the first store, on which every store agrees, and is captured if the
  group is moving.
- **Test:** `test/finds/moves/new-table-owned-by-no-store.py`.
- **Cost:** None.
