# Which database is this store?

A store was known by its name, its place in the cluster file and the secret. Three accidents give another database all three: the first store is restored from
a backup, cleave is removed and installed again, and a node starts without its volume. Each lost confirmed data. A router with an older cluster file also skipped a store in silence.

| Option | Why not |
| --- | --- |
| One random id for the installation, stamped on each store | It tells installations apart, but not an empty store from one that was never seeded, and it gives DDL no list. |
| PostgreSQL's system identifier | An external store may be upgraded with `pg_upgrade`, and a restored database can be on the same server. |
| Stamp each store when the schema is installed | Every process installs, and must be able to while the first store is down. A store that is not seeded holds nothing worth telling apart. |
| **A roll in the first store, with a stamp for each seeding** | Chosen. |

The entry is made before the store is seeded, and marked as seeded afterwards. So a store that has the schema is always on the roll, and one that is marked and
empty has lost its disk. The first store's state is read before the other's, or a seeding in between would look like that loss.

A router uses no other store until the first has answered once, which it needs to start in any case. The other roles wait a second, and then go on without the roll.
They must settle transactions between healthy stores while the first is down. Without it they use only seeded stores, since an empty one may have lost its decisions.

**A way out was needed.** Until then an operator could drop a store that held nothing from the file. `cleave reconcile` now takes it off the roll, if every group has an owner without it.
Having any router do that was rejected: one with an old file would strike a store that had just been added.

Stores that were seeded before format 3 all get one stamp, which only a first store that was itself upgraded accepts.
