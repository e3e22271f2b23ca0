# A router that is cut off from a primary alone keeps its locks in other stores for 10 s (open)

- **Found by:** a model, as a sibling of [the cut from a whole store](router-cut-off-from-one-store-keeps-its-locks.md).
- **How it shows:** Another router's writes wait for those rows. Nothing is lost.
- **Cause:** The standbys answer, as they do in a failover, so the router waits for one. A store of one node has nobody else to ask.
- **What failed:** That fix was built and run against this too, and cannot tell the two apart.
- **Not built:** The router could log in to a standby, and ask whether it still gets log from the silent primary. Merely to give up sooner would fail the work that a slow failover now only holds.
- **Test:** `test/finds/stores/router-cut-off-from-a-primary-keeps-its-locks.py`, which is expected to fail.
