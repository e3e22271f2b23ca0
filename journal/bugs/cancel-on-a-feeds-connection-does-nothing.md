# A cancel on a feed's connection did nothing

- **Found by:** An outside test, run by a model.
- **How it showed:** The command went on, and made a slot that nobody wanted.
- **Cause:** The session had a key of zeros, and was not registered.
- **Fix:** It has a key. Its process id is the store's own and names no router, so a router that does not know it asks all the others.
- **Test:** `clients/cancel-on-a-feeds-connection-does-nothing.py`.
