# A lost router's locks lasted while no coordinator ran (K41)

- **Found by:** A reading of the project's own records, by a model.
- **Showed as:** With every coordinator stopped and a router hung, an update waited for that router's row until its own timeout.
- **Cause:** Only coordinators ended a silent router's transactions, and settled those that it had left undecided.
- **Fix:** A router that reaches no coordinator runs those two jobs itself, which any number may do at once. It settles a store's participants only
  while one holds a backend up, so the tests that stop the coordinators to keep a commit in doubt still do.
- **Test:** `test/finds/core/lost-routers-locks-last-while-no-coordinator-runs.py`, which now has a commit in doubt too.
- **Cost:** While no coordinator runs, each router asks each store that it uses about a dozen small queries a second.
