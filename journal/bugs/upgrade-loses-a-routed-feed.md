# An upgrade lost a routed feed

- **Found by:** an outside test of operations, run by a model.
- **Showed as:** no slot after the nodes' restarts.
- **Cause:** only the new supervisor made the slot from which the others are made again.
- **Fix:** `cleave.keep_slots` makes it, which routers call too.
- **Test:** `test/finds/clients/upgrade-loses-a-routed-feed.py`.
