# A router that was cut off from a primary alone kept its locks in other stores for 10 s

- **Found by:** a model, as a sibling of [the cut from a whole store](router-cut-off-from-one-store-keeps-its-locks.md).
- **How it showed:** Another router's writes waited for those rows. Nothing was lost.
- **Cause:** The standbys answer, as they do in a failover, so the router waited for one.
- **Fix:** The router is logged in to the standbys by then, and sees whether log still reaches them. A failover leaves a gap of a lease in that. With no gap, and no answer from the primary's port, it gives the store up after 1.3 s.
- **What is left:** A store of one node has nobody else to ask, and its silence may be its own. To give up sooner would fail the work that a short stall now only holds.
- **Test:** `test/finds/stores/router-cut-off-from-a-primary-keeps-its-locks.py`.
