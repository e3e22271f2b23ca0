# Late mover unpairs the next move

- **Found by:** An outside test of moves, run by a model, by reading the code.
- **How it showed:** It was not seen in a run.
- **Cause:** Pairing compared only the store's record. A mover that was paused before it read that could end the next move, or start one that had been
  aborted.
- **Fix:** After reading the record the mover reads the job again, and goes on only if that still asks for the step. The record must not have changed
  since.
- **Test:** `TestAMoverThatSleptThroughTheEndOfAMoveLeavesTheNextAlone`.
- **Cost:** Setting up and ending a move need the control members for that moment.
