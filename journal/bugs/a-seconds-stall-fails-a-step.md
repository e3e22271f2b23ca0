# A second's stall fails a step

- **Found by:** Pausing the processes of `TestAnyTableArrivesByteForByteWhenConfined` at random, after it had failed once on a busy machine.
- **How it showed:** Setting up guards or capture ended with `25P03`, in 7 of 29 cases. `cleave group create` takes the same kind of step.
- **Cause:** A store rolls back a step that is idle for a second, so that a paused process keeps no lock. `fence.Gently` tried again only after a wait for a lock.
- **Fix:** It tries again after that too, up to ten times, on another connection. The limit of a second stays.
- **Test:** `TestAStepIsRunAgainAfterItsProcessHasStalled`.
