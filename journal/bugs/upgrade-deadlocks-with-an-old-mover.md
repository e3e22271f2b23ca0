# An upgrade deadlocked with the old version's mover

- **Found by:** The project's upgrade test, on saturated cores.
- **How it showed:** Every try ended in `40P01`, for two minutes.
- **Cause:** An upgrade ends cleave's own connections, and missed the relay's, which have another name. Those took locks on cleave's tables in another order.
- **Fix:** It ends them too. They come back only under a lease, which the old version cannot get.
- **Test:** `TestReleasedClusterIsUpgradedInMidMove`, by a race.
