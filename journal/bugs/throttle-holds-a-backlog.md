# A throttle held back a backlog's changes

- **Found by:** An outside test of moves, run by a model, as a lead.
- **Showed as:** With a limit left over from the copy, a backlog drained at that many rows a second, and flips waited.
- **Cause:** A backlog's keys are read again as a copy's are, and were counted like them.
- **Fix:** Only a pause holds a backlog. One of over four million entries waits in the owner's outbox until the target has room to park it.
- **Cost:** An operator cannot slow a backlog.
- **Test:** `TestALimitDoesNotHoldABacklog` and `TestAVeryLargeBacklogWaitsInTheOutboxForRoom`.
