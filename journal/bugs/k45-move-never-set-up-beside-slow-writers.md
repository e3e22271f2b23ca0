# A move was never set up beside slow writers of a partitioned parent (K45)

- **Found by:** A reading of the manual against its promises, by a model.
- **How it showed:** The command waited without end, and held that table's writers at each try.
- **Cause:** One step of [handing a foreign key to the routers](../unfelt-steps.md#a-key-in-stages) locked a partitioned parent. A row that changes partitions gets
  PostgreSQL's action from the triggers of the statement's table, and the stand-in's from its partition's. A statement copies the two an instant apart, as its
  executor starts, so without the lock it could have both or none.
- **Fix:** The step takes no lock. In the two stages around it, the table and its partitions have triggers that say which stage they were read at. A statement
  that changes a key with one of each gets `40001`. The trigger of a row's new partition, which is read later still, is on in both stages.
- **What failed:** Giving up after 20 s, with advice, left the move undone. A lock that waited for those writers would stall the others past the promised 2 s.
- **Not chosen:** To refuse every change of a key in those stages, or each by a transaction that is older than the step, would fail ordinary statements for as long as
  the slowest writer lasts. A condition on PostgreSQL's own triggers would fail none, but each new partition gets those without it.
- **Test:** `test/finds/moves/k45-move-never-set-up-beside-slow-writers.py`, `move-beside-slow-writers-ends.py`, and
  `TestAPartitionedParentsKeyIsHandedOverBesideItsWriters`. That sets the mixed triggers by hand, since no run has hit the instant.
- **Cost:** Two more triggers on each partition of such a parent and four on the parent, all off once the key is handed over.
