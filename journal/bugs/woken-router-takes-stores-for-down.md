# A router that woke in a cut took healthy stores for down

- **Found by:** CI, by chance, in `TestRouterPausedInACutStopsNoCommit`.
- **Showed as:** A `REPEATABLE READ` transaction got `40001`: "store shared was down or busy".
- **Cause:** The pause had outlasted the router's leases. It gave up its shared cut for that reason, and at once took one of its own, which leaves out each store that has no lease.
- **Fix:** It first waits up to 1.2 s for the leases of the stores that were up when it asked.
- **Cost:** A transaction whose cut meets a real failover waits that much longer.
- **Test:** `TestRouterThatWakesInACutTakesNoStoreForDown`, which failed three runs of three without the fix
