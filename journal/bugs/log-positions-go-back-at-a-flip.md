# Log positions went back at a flip

- **Found by:** An outside test, run by a model.
- **How it showed:** A default of `pg_current_wal_insert_lsn()` gave the new store's, so a reader missed rows.
- **Cause:** Those functions only drew a statement without tables to the first store.
- **Fix:** They need the first store, as a snapshot does. `check` blocks the move, and a statement beside another store's table gets `0A000`.
- **Test:** `clients/log-positions-go-back-at-a-flip.py`, and `clients/moved-table-is-given-its-stores-log-position.py` for code that comes after the move.
