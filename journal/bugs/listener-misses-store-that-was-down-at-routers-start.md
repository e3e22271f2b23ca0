# LISTEN missed a store that was down when its router started

- **Found by:** An outside test of the core under faults, run by a model.
- **How it showed:** `LISTEN` succeeded, and notifications from that store were lost with no error until the router reached it.
- **Cause:** A store that had never answered was taken for one without the schema.
- **Fix:** The first store's roll says which stores have it. `LISTEN` waits for those, and gets `40001` after 10 s.
- **Test:** `test/finds/stores/listener-misses-store-that-was-down-at-routers-start.py`.
- **Cost:** None.
