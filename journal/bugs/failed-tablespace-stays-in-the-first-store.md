# A failed tablespace stayed in the first store

- **Found by:** An outside test, by a model.
- **Showed as:** After 08007, only one store had it.
- **Cause:** Each store committed by itself, and nothing was undone.
- **Fix:** The earlier stores drop it again, and the client gets the later one's error. If the router dies between, the others use their default.
- **Test:** `operator/failed-tablespace-stays-in-the-first-store.py`.
