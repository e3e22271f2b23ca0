# A lost router's locks last while no coordinator runs (K41) (open)

- **Found by:** A reading of the project's own records, by a model.
- **Showed as:** With every coordinator stopped and a router hung, an update waits for that router's row until its own timeout.
- **Cause:** Only coordinators end a silent router's transactions, and settle those that it has left undecided.
- **Fix:** None was attempted. Routers could run those two jobs while they reach no coordinator, since any number may act at once. Several tests stop
  the coordinators to keep a commit in doubt, and would need another way.
- **Test:** `test/finds/core/lost-routers-locks-last-while-no-coordinator-runs.py`, which is expected to fail.
