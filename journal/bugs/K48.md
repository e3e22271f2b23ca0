# K48

- **Found by:** A review of the journal and the manual.
- **How it showed:** A transaction that stayed open and kept writing a moving group pinned all four outbox tables, and the outbox then grew without
  limit.
- **Cause:** Each entry went to the current slot, which changes under a long transaction.
- **Fix:** A transaction keeps to the first slot that it wrote, which it notes in a local setting. If writers pin every slot but the current one, the relay makes
  another. That inherits from slot 0, so the outbox's view needs no change and no lock. The lower rate of writes beside any long transaction is PostgreSQL's: it keeps
  each version of a hot row.
- **What failed:** The first half alone, since three long writers that began at different times left no slot to turn to. Deleting entries would free nothing while
  those are open.
- **Test:** `TestALongTransactionThatKeepsWritingPinsOneSlot`, `TestAnOutboxThatFourWritersPinStopsGrowingWhenOneEnds` and `TestOutboxStaysSmallBesideManyLongWriters`.
- **Cost:** One setting is read for each captured row. A write to an added slot is planned each time, and the lowest empty slot is always chosen. Added slots stay,
  empty, until the move ends.
