# A slow read of pg_sequences showed a sequence as used up

- **Found by:** A reading of the code, by a model.
- **How it showed:** A query of `pg_sequences` that waited for a lock during a flip, a cursor that was fetched after one, and a cursor `WITH HOLD` that was committed
  after one, each gave 2147483647 for a `last_value` of 1.
- **Cause:** No snapshot covers a sequence, and a flip uses up the old store's. The router looked for a flip only before the statement.
- **Fix:** Such a statement counts every sequence among what it reads past its snapshot, as it does the tables of its functions. So it is confirmed afterwards,
  and a flip waits for a cursor `WITH HOLD`.
- **Test:** `test/finds/moves/slow-read-of-pg-sequences-spans-a-flip.py`.
- **Cost:** An open transaction that has declared such a cursor `WITH HOLD` counts as a writer of each group that has a sequence.
