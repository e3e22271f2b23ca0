# A slow store kept a lost router's locks (K52)

- **Found by:** A fault run, once. A fault that was aimed at it repeated it.
- **How it showed:** A router was paused with a row locked, while both standbys answered only every 0.3-0.45 s. The row stayed locked for 1.4 s to over 8 s (five trials), against 0.7 s on a quick store.
- **Cause:** Each commit then takes half a lease, so a coordinator's own leases keep breaking. Every break gave all routers 240 ms of grace, and the next came before that was over.
- **Fix:** A router gets that grace twice. By the third break the store has taken three of the coordinator's writes, and none of the router's.
- **Test:** `TestSilenceOutlastsSlowCommits`. With the fault at 0.3-0.4 s, the row was free after 1.3-2.1 s (eight trials). The rest is the store's own slowness.
- **Cost:** A router that renews nothing through three stalls loses the transactions that block others.
