# A flip took over 90 s, and could go on without end

- **Found by:** An outside load of moves, run by a model, and a reading of the mover's waits.
- **How it showed:** Under faults, one flip took over 90 s and one move over 60 s.
- **Cause:** That load also changes the group's schema every 1.5 s. With seed 1 and no fault, on saturated cores, the move took 63 s and four flips 36-44 s each.
  The flips that were watched spent that time verifying the changed tables again, as [designed](../proofs.md). They give up after 20 such proofs, but only those of over a second
  were counted. Faults add to it: a mover that has lost a job waits 20 s before it takes that back from a successor that has died.
- **Fix:** A flip also gives up once it has begun again 50 times and a minute has passed. A mover that is paused while it compares schemas loses its locks after 10 s.
- **Not chosen:** To keep DDL out until the flip is done would give `40001` to functions that make partitions. The 20 s stay, since they keep two slow movers from
  taking a job from each other, and no client waits for them.
- **Test:** `TestAFlipGivesUpIfItsTablesNeverStopChanging`.
- **Cost:** None.
