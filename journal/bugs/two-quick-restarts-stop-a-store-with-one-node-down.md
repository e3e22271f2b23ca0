# Two quick restarts stopped a store with one node down

- **Found by:** an outside test, run by a model.
- **Showed as:** no write until the third node was back.
- **Cause:** the short run had used the farewell up, and had not read it, or had not yet looked at its disk.
- **Fix:** a run that stops reads the farewell from the answer that it gets then. If its log still ends there, it passes the vote on.
- **Cost:** none.
- **Test:** `test/finds/core/two-quick-restarts-stop-a-store-with-one-node-down.py`.
