# A lost router's hot row stayed locked while no coordinator ran

- **Found by:** An outside test of commits under faults, run by a model.
- **How it showed:** With both coordinators stopped, a router was paused or killed while it had a hot row locked. Orders for that row waited for as long as it stayed away.
- **Cause:** Routers that stand in for a coordinator act only once someone waits. A deferred update waits in its router's own queue, which no store shows.
- **Fix:** A stand-in also asks its own queue, both before it ends open transactions and before it settles prepared ones.
- **Test:** `test/finds/hot/hot-row-of-lost-router-stays-locked-with-no-coordinator.py`.
- **Cost:** None.
