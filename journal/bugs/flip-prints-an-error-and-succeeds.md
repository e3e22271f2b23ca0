# A flip that succeeded printed an error

- **Found by:** A test's output, read by a model.
- **How it showed:** `cleave flip` once printed "this store is not a follower of group 1 (CL010)" among its progress, and then succeeded.
- **Cause:** That refusal is how the relay learns of a flip. It was kept out of the log, but was still noted as the stream's problem, which a report of progress
  shows if it falls before the mover has turned the stream round.
- **Fix:** It is no problem.
- **Test:** `TestAFlipIsNoProblemOfTheStream`.
- **Cost:** None.
