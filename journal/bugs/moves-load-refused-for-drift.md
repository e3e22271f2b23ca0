# The outside load of moves, without its two changes

An outside load, run by a model, had its flips refused for drift. It was then changed to seed every store first, and to index only partitions.

- **Causes:** [an index that was built while a store was seeded](index-missing-in-store-seeded-meanwhile.md), and
  [a partition that was attached in mid-copy](flip-blocked-by-partition-attached-in-copy.md).
- **Run again** with both changes undone: seed 2, with DDL and no faults, twice, for about three minutes each, on cores that were several times overloaded.
  No flip was refused for drift, and no row was lost: 11,061 commits, 126 schema changes, two flips and a reversal. Seed 1 then passed too, in 200 s with no faults: 10,361 commits, 71 schema changes, two flips and two reversals.
- **What it showed:** in each run the first flip took over 90 s. In the first it was seen to verify again and again after DDL ([proofs](../proofs.md)); the second was not looked into.
  `DROP INDEX CONCURRENTLY` of a moving table's key failed once with a deadlock in the follower. [That is fixed](ddl-deadlocks-with-the-relay.md), and about 40 such drops beside flips showed it no more.
