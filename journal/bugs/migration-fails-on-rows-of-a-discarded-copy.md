# A migration failed on the rows of a discarded copy

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** A valid `SET NOT NULL` got `23502` while `finish` waited.
- **Cause:** Routers let only a following copy give way. One whose move has ended keeps its rows until the mover gets to them.
- **Fix:** A copy gives way in any store that has followed a group.
- **Test:** `test/finds/moves/migration-fails-on-rows-of-a-discarded-copy.py`.
- **Cost:** `ALTER TABLE` and `CREATE INDEX` take two more round trips in such a store.
