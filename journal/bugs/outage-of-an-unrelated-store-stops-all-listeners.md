# The outage of an unrelated store stops all listeners

- **Found by:** An outside test of d156896f.
- **Showed as:** A job queue's worker was disconnected, and could not listen again.
- **Cause:** The hub ends every listener when it loses any seeded store, and admits one only once all hear it.
- **Fix:** Open.
- **Test:** `test/finds/user/outage-of-an-unrelated-store-stops-all-listeners.py`, which is expected to fail
