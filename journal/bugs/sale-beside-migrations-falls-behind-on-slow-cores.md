# A sale beside migrations falls behind on slow cores

- **Found by:** CI, in `TestMovesBetweenMajorVersions`.
- **Showed as:** On four cores with a third of their time withheld, it fell 10 s behind, and dropped orders.
- **Cause:** Its checkouts must average under 100 ms. The migrations make a third of the backlog.
- **Fix:** Open. `note_altered` is no longer compiled under the table's lock, and the gain from that was not measured. The script takes any failure of that test for this bug.
- **Test:** `test/finds/sale/sale-beside-migrations-falls-behind-on-slow-cores.py`, which is expected to fail
