# A wait for a connection cost a transaction its store's time

- **Found by:** A cold sale on busy cores.
- **Showed as:** One to three of the first orders got `40001` with no fault, at an update whose trigger reads `now()`.
- **Cause:** Their connection took over 100 ms to open, and the router counted that as the client's pause after `BEGIN`.
- **Fix:** What counts is when the statement asked for the store, as it already did for a client that follows `BEGIN` at once.
  A client that pauses also waits its turn for a connection, if its last transaction needed that store's time. It would otherwise get `40001` for as long as the pool is busy.
- **Test:** `TestAWaitForAConnectionLeavesATransactionItsStoresTime`
- **Cost:** None.
