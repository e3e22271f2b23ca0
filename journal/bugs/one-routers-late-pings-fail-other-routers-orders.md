# One router's late pings fail other routers' orders

- **Found by:** An outside test of d156896f.
- **Showed as:** 70 orders of 28 routers got `40001`, after two others had missed four pings.
- **Cause:** Such a router turns to the next coordinator, whose batch passes the first one's tickets.
- **Fix:** Open.
- **Test:** `test/finds/limits/one-routers-late-pings-fail-other-routers-orders.py`, which is expected to fail
