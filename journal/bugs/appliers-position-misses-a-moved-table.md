# An applier's position missed a moved table

- **Found by:** an outside test, run by a model.
- **Showed as:** an applier that keeps its place in a replication origin applied its changes twice.
- **Cause:** an origin moves with a commit of the connection that has it, which is the first store's. The functions on origins also ran in any store.
- **Fix:** they run in the first store. In a session with an origin, that store takes an id and decides each transaction that writes another. Those rows carry no origin, so the commit is refused if their table is published. So is one that has notified in another store, since only one store can go unprepared.
- **Not chosen:** to refuse all such writes, which would stop the applier at the flip. An origin in each store would move at `PREPARE`.
- **Cost:** each such transaction commits in two phases, after two more round trips.
- **Test:** `test/finds/clients/appliers-position-misses-a-moved-table.py` and `clients/appliers-changes-are-published-without-their-origin.py`.
