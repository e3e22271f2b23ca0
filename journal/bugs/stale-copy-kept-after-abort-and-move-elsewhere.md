# Stale copy kept after abort and move elsewhere

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** The store kept its rows, triggers and pairing for good, and `SET NOT NULL` failed on those stale rows.
- **Cause:** Only the job remembered what was left, and the next move replaced the job.
- **Fix:** The first store lists what is left. Every mover looks at that list every 3 s, and tidies what no job will. `cleave status` warns meanwhile.
- **Test:** `test/finds/moves/stale-copy-kept-after-abort-and-move-elsewhere.py`.
- **Cost:** One small query by each mover every 3 s.
