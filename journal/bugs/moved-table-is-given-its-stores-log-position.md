# A moved table was given its own store's log position

- **Found by:** A model that was fixing its neighbours.
- **How it showed:** A statement, quoted dynamic SQL or a new column's default stored a position of the wrong log.
- **Cause:** [The same as before a move](log-positions-go-back-at-a-flip.md).
- **Fix:** Each gets `0A000`.
- **Test:** `clients/moved-table-is-given-its-stores-log-position.py`.
