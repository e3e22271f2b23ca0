# A move was never set up beside slow writers of a partitioned parent (K45)

- **Found by:** A reading of the manual against its promises, by a model.
- **How it showed:** The command waited without end, and held that table's writers at each try.
- **Cause:** One step of handing a foreign key to the routers [needs a moment](../unfelt-steps.md#a-key-in-stages) in which a partitioned parent has no writer.
- **Fix:** That step gives up after 10 s. A move tries it twice, and is then undone with the table's name and what to do. `finish` is told the same, and the mover
  goes on trying. A lock that waited for those writers would stall the others past the promised 2 s.
- **Test:** `test/finds/moves/move-beside-slow-writers-ends.py`. `k45-move-never-set-up-beside-slow-writers.py` asks that the move succeed, and is still expected to fail.
- **Cost:** None.
