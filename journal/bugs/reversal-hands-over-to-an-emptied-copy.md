# A reversal handed over to an emptied copy

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** `reverse` succeeded with none of 1,000 rows.
- **Cause:** A function's `CREATE UNIQUE INDEX IF NOT EXISTS` emptied the copy beforehand, was skipped, and so never reached the owner's fence. It committed after the mover's last look. Reading found a second way: `verify --repair` wrote outbox entries behind the fence.
- **Fix:** [The follower decides](../proofs.md#the-follower-has-the-last-word), in the transaction that opens it. A repair enters the group as a writer, and a difference is noted in the follower as soon as it is found.
- **Test:** `test/finds/moves/reversal-hands-over-to-an-emptied-copy.py`, `TestACopyThatChangesAfterTheLastDrainDeclinesTheGroup` and `TestARepairDoesNotPassTheFence`.
- **Cost:** A column in `cleave.authority`, and one query in the stall.
