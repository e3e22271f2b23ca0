# An origin that was reset still refused writes

- **Found by:** a tester of the fixes for slots and origins, who was a model.
- **Showed as:** `0A000` for a published table, in a session that had no origin any more.
- **Cause:** a fix noted the set-up, and nothing cleared that.
- **Fix:** the router asks the store after each statement that may set up or reset an origin.
- **Cost:** one round trip for such a statement.
- **Test:** `test/finds/clients/origin-that-was-reset-still-refuses-writes.py`.
