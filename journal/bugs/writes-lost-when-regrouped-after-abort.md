# Writes lost when regrouped after abort

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** A table was left out of its new group's move. `move`, `verify`, `flip` and `finish` all succeeded, and its later writes were
  gone.
- **Cause:** A group counted as at rest once it was unpaired, though both stores still captured its tables. The old group's tidying then released the
  table from the new group's move.
- **Fix:** The first store lists each store that a move has left untidy (`cleave.leftovers`), and a group keeps its tables until that list is empty.
  `capture_table` refuses another group's table. `verify` and every flip require that the stream has each table of the group.
- **Test:** `test/finds/moves/writes-lost-when-regrouped-after-abort.py`.
- **Cost:** A store that is down keeps the group of an aborted move from being changed, until it is back or taken out of the cluster file.
