# What do writes wait for in mixed traffic?

The mix has 128 connections that share one stream of arrivals, over the shop's 420 tables, while nine groups move. Of 100 transactions, 30 are point reads, 25 checkouts, 20 updates, 15 transfers between any two tables,
5 jobs under `SKIP LOCKED`, 2 joins and one an audit of ten tables at `REPEATABLE READ`. The rest are bulk updates, slow transactions and `ADD COLUMN`. The rate doubles for every other 15 s.

`shop peak` misses [the first cause](bugs/new-marks-starve-cuts.md), since each of its clients keeps to a few pairs of tables.

These are single runs on ten cores, which the bursts nearly or wholly filled. They differ in more than the build, so only the cuts compare.

| Run | A router's cuts that were confirmed | Over 2 s from their arrival |
| --- | --- | --- |
| Before, at 500 a second | 232 of 466 | 19%, with a backlog in most bursts. Audits waited up to 9.5 s for their snapshots. |
| After, at 250, with lockers, cancellations and migrations of the sale's own tables | Not read | 1 of 59,000, behind such a migration |
| After, at 250, with transfers among 18 tables, stores of one node and a round trip of 2 ms, beside another cluster | 276 of 285 | 1.7% |

So it is **not shown** that the outside mix, at 1,000 a second on 32 cores, now keeps every write under 2 s.

## What is left: the work after a migration

An `ADD COLUMN` takes 0.7-2 s here, and its table's writers wait for most of that. Then every router and coordinator loads the catalog, the statements that it has overtaken wait for that with their row locks,
and every backend prepares its statements anew.

That is also what breaks `TestPeakDay` on a slow machine. Its five cores were 90-97% busy for about 2 s after a migration. In one run checkouts then took 2.6 s, while the flip held them for 55 ms.
In 15 runs each on five cores, its slowest checkout took 0.6-2.9 s at 04ecc954, and 0.3-2.0 s at 7a7672bb. The four over 2 s came together, when the host withheld processor time. No fix has been tried.
