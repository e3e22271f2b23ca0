# An order with no rival lost its place

- **Found by:** `TestAnsweringEarlyKeepsItsContract`, twice in the same case. It was never released.
- **How it showed:** `40001`, saying that another transaction had had the row.
- **Cause:** The removal of loans took with it the line in which a transaction learns its queue's name. A holder then took an old lock note of its own queue for one that the queue had missed.
  It was first put down to saturated cores, and to a scout that gave up on a full pool. That one now looks again, but was not the cause.
- **Fix:** The line is back.
- **Test:** `TestAnAnswerNamesTheQueueAndTakesWhatWasReported`, and `TestALookIsRepeatedAfterAFullPool` for the scout.
