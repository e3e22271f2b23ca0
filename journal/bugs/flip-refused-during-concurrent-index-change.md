# A flip was refused for drift while an index was changed concurrently

- **Found by:** The random load of an outside test of moves, run by a model.
- **How it showed:** `cleave flip` said that an index differed between the stores, and told the operator to make them agree. A moment later they did.
- **Cause:** The second comparison keeps new DDL out, but not a change that takes the stores in turn and has begun.
- **Fix:** A difference counts only if no such change was under way. A move or flip waits for it, and `reconcile` names it.
- **Test:** `TestAFlipWaitsForAConcurrentIndexChange` in `internal/move/mover`.
- **Cost:** None.
