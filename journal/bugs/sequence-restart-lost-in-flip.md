# Sequence restart lost in flip

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** `RESTART WITH 5000` succeeded between the hand-over and the take-over, and the next id was 4001.
- **Cause:** DDL did not enter its group, so a flip neither waited for it nor held it. The take-over then set the value that was read before.
- **Fix:** A router's DDL enters its moving groups as a write does. The stores enforce that for any DDL on a moving table or sequence
  (`cleave.enter_for_ddl`): the owner takes the writers' lock and refuses behind its fence, and a take-over ends DDL that is open in the follower.
- **Test:** `test/finds/moves/sequence-restart-lost-in-flip.py`.
- **Cost:** A flip waits for open DDL, and DDL for the stall.
