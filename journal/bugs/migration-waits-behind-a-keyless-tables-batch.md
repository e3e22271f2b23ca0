# A migration waited behind a keyless table's batch

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** `SET DEFAULT` stopped writers for 25-42 s.
- **Cause:** Such a table's changes were applied in the batch's last message, which gave way to nothing.
- **Fix:** They go ahead of it, and are cancelled for DDL as an index build is. A batch that loses a second so becomes a backlog. Writers wait 0.3 s.
- **Cost:** Two more round trips for such a batch, unless it is small and a flip waits for it.
- **Test:** `test/finds/moves/migration-waits-behind-a-keyless-tables-batch.py`.
