# A direct COPY gave stale rows until the flip returned (N15, N32)

- **Found by:** A reading of the project's records, by a model.
- **How it showed:** With the mover paused after the take-over, `COPY t TO` in the old store gave a row that the new owner had changed. A query was refused already.
- **Cause:** The mover gave the old copy [its guard](../direct-reads.md) after the flip, in a step that waits for any open DDL.
- **Fix:** The hand-over does, with no table's lock, as a `GRANT` would write that row. It skips a table whose row an open `GRANT` has written, which is guarded after the flip as before.
- **Test:** `test/finds/moves/direct-copy-is-stale-until-the-flip-returns.py`.
- **Cost:** One row of `pg_class` for each table, in the stall.
