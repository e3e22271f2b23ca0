# One router's late pings fail other routers' orders

- **Found by:** An outside test of d156896f.
- **Showed as:** 70 orders of 28 routers got `40001`, after two others had missed four pings.
- **Cause:** Such a router turns to the next coordinator, whose batch passes the first one's tickets.
- **Fix:** A router leaves a coordinator only if no other hears it, and otherwise connects through that one. See [keeper](../keeper.md).
- **Cost:** A silent router or coordinator is given up after 0.8 s, and not 0.6 or 0.4.
- **Test:** `test/finds/limits/one-routers-late-pings-fail-other-routers-orders.py`, `router-that-is-cut-off-from-its-coordinator-keeps-to-it.py` and `models/keeper.pml`
