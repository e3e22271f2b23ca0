# A flip waited for ever behind a relay that was held up

- **Found by:** An outside test of moves, run by a model, as a lead. A lock on the follower's table reproduced it.
- **Showed as:** `cleave flip` still waited after 340 s, where the manual gives it five minutes. It would have flipped whenever the lock went.
- **Cause:** Only drains that ended, and were too slow, counted towards that time.
- **Fix:** A flip also gives up once the relay has failed, started again or ended no batch for five minutes without a break. A backlog that is being worked off does not count.
- **Cost:** A flip that is asked for during a long outage of one of its stores must be asked for again.
- **Test:** `TestAFlipGivesUpOnlyOnARelayThatIsHeldUp`. On a cluster the same lock ended the flip after 301 s, and the next one went through.
