# Routers used the first store's definition of a table that had drifted

- **Found by:** An outside test of teams' work, run by a model.
- **How it showed:** A team widened a column directly in its store, and a write across stores saved 12500.00 for 12549.0000. `SELECT o.*` lost a new column, a statement's description was the old one,
  a new trigger's setting was lost, and a cascade still deleted the children of a key that had been dropped.
- **Cause:** Direct DDL only blocked flips. Routers carry fetched rows as the types of the first store's catalog.
- **Fix:** A coordinator loads the routers' catalog from both stores, compares them, and adds the differences to what routers load. A statement between stores that could tell is refused, and
  unknown code counts as dynamic SQL. Such a statement asks its stores, under its table locks, whether a comparison is still to come, so there is no window. A cascade compares its key in the store itself.
- **Not chosen:** Refusing the DDL would leave no way to make the stores agree. Refusing every join of a changed table would turn a direct `ADD COLUMN` into an outage. Judging by the command,
  without a comparison, could not tell when the stores agree again.
- **Test:** `test/finds/teams/join-rounds-after-owners-own-migration.py`.
- **Cost:** One look at the size of `cleave.strays` for each store of a join. While that has rows, each schema change loads the catalogs of the stores concerned.
