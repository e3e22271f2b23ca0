# A router that is cut off keeps its clients

- **Found by:** An outside test.
- **How it showed:** `/readyz` answered 200, libpq did not try the next host, and in a zone that was cut off clients waited 14-30 s.
- **Cause:** Neither readiness nor the login asked whether the router was cut off, and one node in its own zone was enough to think that it was not.
- **Fix:** [Both ask now, and a store is in reach only if half of its machines are](../restarts.md#a-router-that-is-cut-off).
- **Test:** `record/cut-off-router-says-that-it-is-ready.py`, `record/cut-off-router-keeps-libpq-from-the-next-host.py`.
