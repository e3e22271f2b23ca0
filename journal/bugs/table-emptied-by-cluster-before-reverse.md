# Table emptied by cluster before reverse

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** A table of 2,200,000 rows was empty after `reverse`.
- **Cause:** `CLUSTER` also runs in the first store. There it rewrote the following copy from a suspended, empty index, while every chunk was on
  record as copied.
- **Fix:** A copy records the follower's own file, and starts again if anything has replaced it. `CLUSTER` fires no event trigger, so this is checked
  at each step, and holds for direct clients too. A table that was read again is also [compared before a flip](../proofs.md).
- **Test:** `test/finds/moves/table-emptied-by-cluster-before-reverse.py`.
- **Cost:** `CLUSTER` or `VACUUM FULL` of a table that is being copied restarts its copy.
