# An older subscriber cannot follow a carried feed

- **Found by:** An outside test of d156896f.
- **Showed as:** It reaches the first store, and gets no change of the group.
- **Cause:** It sends its own options in place of those in its `CONNECTION`, which are the only way to name a store.
- **Fix:** A store can also be named after the database, as in `shop@orders`, and the printed line does so. `application_name` would have done too, but monitoring and `synchronous_standby_names` go by that.
- **Cost:** None.
- **Test:** `test/finds/clients/older-subscriber-cannot-follow-a-carried-feed.py`
