# A move fails another group's spanning triggers

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** For up to 3 s of a move, each write in the target store whose trigger spans stores got `0A000`, "does not own this table".
- **Cause:** A spent read guard is handed to `cleave.mould` until a mover drops it, and `cleave.hand_triggers` plans a query of that table.
- **Fix:** It plans no query. It locks a relation that does not exist, which also works the second time in a transaction.
- **Test:** `test/finds/moves/move-fails-another-groups-spanning-triggers.py`.
