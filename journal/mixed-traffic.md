# What do writes wait for in mixed traffic?

The mix has 128 connections that share one stream of arrivals, over the shop's 420 tables, while nine groups move. Of 100 transactions, 30 are point reads, 25 checkouts, 20 updates, 15 transfers between any two tables,
5 jobs under `SKIP LOCKED`, 2 joins and one an audit of ten tables at `REPEATABLE READ`. The rest are bulk updates, slow transactions and `ADD COLUMN`. The rate doubles for every other 15 s.

`shop peak` misses [the first cause](bugs/new-marks-starve-cuts.md), since each of its clients keeps to a few pairs of tables.
