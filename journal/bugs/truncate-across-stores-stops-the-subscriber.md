# A TRUNCATE across stores stopped a subscriber

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** a subscriber with the foreign key failed on the parent's half for good.
- **Cause:** each store publishes only its own tables.
- **Fix:** it is refused with `0A000`. To send it with `CASCADE` would empty the child out of order with the child's own feed.
- **Test:** `test/finds/clients/truncate-across-stores-stops-the-subscriber.py`.
