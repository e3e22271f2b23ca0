# An eviction fails quick writers on a busy machine

- **Found by:** CI, in `TestAGroupThatIsNeverWithoutASlowWriterMoves`.
- **How it showed:** Three of 1,578 quick orders got `40001` from `flip --evict`, on saturated cores.
- **Cause:** An eviction takes whoever is still open 100 ms after the hold, and cannot tell a starved writer from a slow one. More time would come out of the stall.
- **Fix:** None in the product, so it is **still open**. The manual and the known issues now say so. The test thus judges time, and now has cores to itself. Its load and limits are the same.
- **Test:** That one.
- **Cost:** None.
