# A key's check once failed in the test of concurrent operations (K80)

- **Found by:** `TestEveryPairOfOperationsAtOnce`, once.
- **How it showed:** "a table moved while its foreign key was being checked", a 40001 that applies nothing.
- **Cause:** [Inferred](../last-answers.md#a-read-that-a-flip-overtakes): a check that only reads was overtaken by a flip.
- **Fix:** Such a check is repeated in the new owner. One that is routed before a move begins and arrives after its flip, and one in a transaction that keeps its
  snapshot, must still fail.
- **Test:** "a flip overtakes reads" in `TestTransactionsMeetChangesInTheStores`. With the repeat taken out, both of its inserts get that 40001.
