# Rows missing from unique index after widening

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** After the flip a lookup by e-mail found nothing and a duplicate went in. `verify` said equal.
- **Cause:** For a change of type with no rewrite PostgreSQL makes the index anew, and gives it the old one's file. That was the suspended, empty one,
  and the new index was not listed as suspended.
- **Fix:** DDL on a table that is being copied suspends each index that it has made, and the copy cannot end while any is suspended. `verify` and [the
  proof before a flip](../proofs.md) also look for every row in each B-tree, with `amcheck`.
- **Test:** `test/finds/moves/rows-missing-from-unique-index-after-widening.py`, and `TestAnIndexThatLacksRowsIsFoundAndRepaired`.
- **Cost:** A verification reads each table once more for each index, in the follower.
