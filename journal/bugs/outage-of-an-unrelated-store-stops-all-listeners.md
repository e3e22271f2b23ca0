# The outage of an unrelated store stops all listeners

- **Found by:** An outside test of d156896f.
- **Showed as:** A job queue's worker was disconnected, and could not listen again.
- **Cause:** The hub ended every listener when it lost any seeded store, and admitted one only once all heard it.
- **Fix:** A store records that it may have notified, before the first such commit. Listeners outlast one that has no such record. `LISTEN` does not wait for a store that is down. See [listeners](../listeners.md).
- **Cost:** One replicated write for each router, store and primary. A direct client's first notification in such a store can be lost with a warning, where the session used to end.
- **Test:** `test/finds/user/outage-of-an-unrelated-store-stops-all-listeners.py`, and `listener-outlasts-only-a-store-that-never-notified.py` beside it
