# The relay slows with each table that it updates

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** With 150 partitions, five updates of all rows took 1.1, 1.1, 1.5, 1.8 and 2.2 s to arrive, and a flip then had to wait for a quicker drain.
- **Cause:** Each connection kept a temporary table for each partition and each version of it, with `ON COMMIT DELETE ROWS`. PostgreSQL locks and truncates all such tables at every commit that has used one.
- **Fix:** Tables with the same columns share one, which the relay empties itself. All five now take 0.6 s, of which 0.5 is the test's own wait.
- **Test:** `TestUpdatesInPlaceLeaveFewAndSmallTemporaryTables`.
