# Two leads that were closed already

- **Found by:** Outside tests that read the code, run by a model.
- **A router with an old catalog:** It could take a function that now writes for a read, and ignore that store's failed commit. Each store that seems only to have
  been read is now asked before the commit. "a function comes to write" in `TestTransactionsMeetChangesInTheStores` shows it: without that question, half of the
  transaction commits and the client hears of success.
- **A mover that wakes late:** It could unpair the next move. `pair` now reads the job again between reading the store's record and changing it.
  `TestAMoverThatSleptThroughTheEndOfAMoveLeavesTheNextAlone` shows it.
