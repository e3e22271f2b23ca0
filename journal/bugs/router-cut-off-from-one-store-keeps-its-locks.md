# A router that was cut off from one store kept its locks in the others for 10 s

- **Found by:** a model, which aimed that fault at a suspicion in the README.
- **How it showed:** Three transactions each held a row in the first store, and went on in the other. Another router's writes to those rows took 2.8, 9.8 and 10.0 s.
- **Cause:** The router took the silence for a failover, and waited. Its lease on the first store ran on, so no coordinator ended its transactions there.
- **Fix:** In a failover the standbys answer. If none of a store's servers has for 1 s, the router closes its connections there and takes the store to be down. A commit no longer waits to mark a store that is down, or for a decider that is. Those writes now take 1.3 s.
- **Test:** `test/finds/stores/router-cut-off-from-one-store-keeps-its-locks.py`.
- **Cost:** If all of a store's nodes stand still for 1.3 s, its open transactions fail and sessions with temporary tables or locks there end, where they had 10 s.
