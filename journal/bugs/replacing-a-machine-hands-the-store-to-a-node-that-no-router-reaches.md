# Replacing a machine gave the store to a node that no router reached

- **Found by:** an outside test of operations, run by a model.
- **Showed as:** writes failed until the routers restarted.
- **Cause:** a process learned a node's address only if its name was new.
- **Fix:** it also follows an address that has changed, if the node that tells it agrees on most others. A first fix took any new address. Where each node reaches the others through a proxy, that found one primary twice, and kept changing between the two.
- **Test:** `test/finds/backup/replacing-a-machine-hands-the-store-to-a-node-that-no-router-reaches.py`.
