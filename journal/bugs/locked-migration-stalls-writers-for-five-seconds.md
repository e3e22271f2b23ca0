# A migration that locked first stalled writers for 5 s

- **Found by:** An outside test, run by a model.
- **How it showed:** `BEGIN; LOCK TABLE; ALTER TABLE` held up writers for over 5 s while a group was reversible.
- **Cause:** The DDL waited for the relay, which its own lock kept out.
- **Fix:** A transaction that has any lock waits 300 ms at most.
- **Test:** `moves/locked-migration-stalls-writers-for-five-seconds.py`.
- **Cost:** Its new constraint is more likely to meet a stale row, and so to have the table copied again.
