# A table lock beside hot rows hung all clients for good

- **Found by:** An outside test of deadlocks, run by a model.
- **How it showed:** In two runs of five, eight clients that updated two hot tables and sometimes locked one got no more answers.
- **Cause:** A holder leaves the queue for the store, where a deadlock can be seen, once none of its rows changes hands. A row behind a table lock seemed to
  while a scout was looking at it, which is most of the time, so with two such rows the moment need never come. Nor did it while one row was kept and the other was busy.
  Both were found by reading; the hung cluster's queue was not inspected.
- **Fix:** A look at a row that was held is no change of hands, and one row that a client keeps is enough.
- **Test:** `TestAHolderOfTwoRowsGetsToTheStoresDeadlockDetector`. The random load that found it passed three runs of three afterwards.
