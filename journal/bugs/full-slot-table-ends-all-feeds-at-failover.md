# A full table of slots ended all feeds at a failover

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** every reader was refused.
- **Cause:** making a slot again needed a spare one, and that error stopped the rest.
- **Fix:** the last is made in place, and one that has no room is lost alone.
- **Test:** `test/finds/clients/full-slot-table-ends-all-feeds-at-failover.py`.
