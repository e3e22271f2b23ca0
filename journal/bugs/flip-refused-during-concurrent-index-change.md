# A flip was refused for drift while an index was changed concurrently

- **Found by:** The random load of an outside test of moves, run by a model.
- **How it showed:** `cleave flip` said that an index differed between the stores, and told the operator to make them agree. A moment later they did.
- **Cause:** The second comparison keeps new DDL out, but not a change that takes the stores in turn and has begun.
- **Fix:** A difference counts only if no such change was under way. A move or flip waits for it, and `reconcile` names it.
- **The same mistake:** `cleave check`, and so a flip, took a unique index that was being built or dropped for one whose build had failed.
- **Test:** `TestAFlipWaitsForAConcurrentIndexChange` in `internal/move/mover`.
- **Cost:** None.
