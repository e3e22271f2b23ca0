# A false "has moved" with no flip, and a check that was tested in the wrong time zone

- **Found by:** An outside test of moves, run by a model, as two leads.
- **How it showed:** A `REPEATABLE READ` transaction that was open while its table was put in a group got `40001` once the move began. A `SERIALIZABLE` writer got it
  from `group create` alone. And a move was undone for a row that passes `CHECK (day = at::date)` only in its writer's time zone.
- **Cause:** The seal asked that a snapshot show the group's present epoch, which one from before the group cannot. The router took any change of groups for a possible
  move. The first copy lifted only the checks that are `NOT VALID`.
- **Fix:** Each take-over leaves its transaction's id in a sequence, and the seal also passes a snapshot that shows that. For a table that has changed groups, the router
  asks whether any group has flipped since the snapshot. After a row has failed, the first copy lifts a check that is not immutable too.
- **Not chosen:** To pass every snapshot at epoch 1 would be wrong for a group that is made of tables which have just arrived.
- **Test:** `test/finds/moves/snapshot-outlives-declaration-and-move.py`.
- **Cost:** One sequence in each store. A table that changes groups under a snapshot, while another group flips, still gives `40001`.
