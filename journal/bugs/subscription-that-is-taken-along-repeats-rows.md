# A subscription that was taken along repeated rows

- **Found by:** A review of the known bugs.
- **Showed as:** Its last rows came twice, unless the operator carried its origin's position by hand.
- **Cause:** A worker that is disabled sends no last report, so the slot is behind the origin, which stayed in the old owner.
- **Fix:** Before each flip the mover gives the follower that position. A subscription of the same slot and `CONNECTION` is advanced to it when it is enabled. One with another `CONNECTION` may have another publisher, and is refused.
- **Cost:** One query before each flip.
- **Test:** `test/finds/moves/subscription-that-is-taken-along-repeats-rows.py`.
