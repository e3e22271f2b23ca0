# A direct COPY gave stale rows until the flip returned (N15, N32)

- **Found by:** A reading of the project's records, by a model.
- **How it showed:** With the mover paused after the take-over, `COPY t TO` in the old store gave a row that the new owner had changed. A query was refused already.
- **Cause:** The mover gave the old copy [its guard](../direct-reads.md) after the flip, in a step that waits for any open DDL.
- **Fix:** The hand-over does. It waits for no lock, so while a `GRANT` is open in that store the tables are guarded after the flip, as before. So are sequences.
- **Test:** `test/finds/moves/direct-copy-is-stale-until-the-flip-returns.py`.
- **Cost:** One row of `pg_class` for each table, in the stall.
