# A migration that is only waiting pauses the sale (N89)

- **Found by** `shop chaos --day --rate 24 --seed 110`. With a mover paused, eight purchases took over 2 s, and up to 2.6 s.
- **Cause.** An `ALTER TABLE` of a table with deferred writes first has the routers pause their orders, for 1.6 s at most. Only then did it wait for its follower to catch up, or for a store's seeding. So the orders waited out the whole pause, and then met its lock.
- **Fix.** The pause begins after those waits.
- **Test.** `test/finds/hot/waiting-migration-pauses-the-sale.py`. Its longest order took 1.61 s before, and 0.02 s after.
- **Cost.** A flip of the table's group now waits for the pause too.
