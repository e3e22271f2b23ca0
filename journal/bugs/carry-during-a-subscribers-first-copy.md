# A subscriber's first copy was carried as a reader

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** advice to subscribe twice.
- **Cause:** its short-lived slot was listed with the others.
- **Fix:** the flip waits for such slots to go, and none gets a successor.
- **Test:** `test/finds/clients/carry-during-a-subscribers-first-copy.py`.
