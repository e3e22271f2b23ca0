# An older subscriber cannot follow a carried feed

- **Found by:** An outside test of d156896f.
- **Showed as:** It reaches the first store, and gets no change of the group.
- **Cause:** It sends its own options in place of those in its `CONNECTION`, which are the only way to name a store.
- **Fix:** Open.
- **Test:** `test/finds/clients/older-subscriber-cannot-follow-a-carried-feed.py`, which is expected to fail
