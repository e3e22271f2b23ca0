# REINDEX deadlocked with the mover for good

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A `REINDEX` in a `DO` block never ended, and nobody could use the table meanwhile.
- **Cause:** The mover bounded only its wait for a table. `REINDEX` lets a reader have that, and locks the index. The mover's other half held the table in
  the follower, where the DDL went next, and no store saw the cycle.
- **Fix:** Every wait in a transaction that has opened a table is bounded: to 100 ms in the owner, and to 1 s in the follower, where writers wait for each other too.
- **Test:** `test/finds/moves/reindex-deadlocks-with-the-mover.py`.
- **Cost:** None.
