# K48

- **Found by:** A review of the journal and the manual.
- **How it showed:** A transaction that stayed open and kept writing a moving group pinned all four outbox tables, and the outbox then grew without
  limit.
- **Cause:** Each entry went to the current slot, which changes under a long transaction.
- **Fix:** A transaction keeps to the first slot that it wrote, which it notes in a local setting. Four long transactions that began at different
  times can still pin all four, until one ends. The lower rate of writes beside any long transaction is PostgreSQL's: it keeps each version of a hot
  row.
- **Test:** `TestALongTransactionThatKeepsWritingPinsOneSlot`, and `TestAnOutboxThatFourWritersPinStopsGrowingWhenOneEnds`.
- **What is left:** That growth lasts as long as the shortest of those writers, the relay keeps up meanwhile, and PostgreSQL frees no dead row of any table in
  that time either. Deleting entries would free nothing, and any fixed number of slots has the same limit. Slots made on demand were not tried.
- **Cost:** One setting is read for each captured row.
