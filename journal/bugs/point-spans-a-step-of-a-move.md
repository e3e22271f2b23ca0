# A restore point could span two steps of a move (N10)

- **Found by** a trigger on each of cleave's tables, which logged the commits that held none of a point's locks, through a move, flips, a reversal and the finish.
- **How it showed.** The relay, the backfill and every step of a hand-over hold one. The steps that set up and take down keys, captures and streams do not.
  So one store's point could lack such a step, and another's have the next. No restore was seen to go wrong by it.
- **Fix.** A point is taken again if those tables changed in any store while it was being written.
- **Test.** `TestPointIsOneMoment` holds a point open, sees that relays and flips are shut out, and takes such a step.
- **Cost.** A point holds commits for one more round trip.
