# The outbox and the relay

## The problem

A move lasts weeks at 55,000 row writes a second, through failovers of either store. A replication slot does not fail over
before PostgreSQL 17, and needs `wal_level=logical`, which takes a restart. So changes go to a table, in the writer's
transaction. That costs the application something on every write, and the question was how little.

All figures are from PostgreSQL 15 on one 32-core virtual machine (AMD EPYC), with both servers and the load on it, fsync on
and no standbys. "Quiet" means that nothing else ran on it, though its host had other tenants.

## What capture costs

`BenchmarkCapture`: 32 clients, five single-row updates a transaction in one flight, uniform keys, 300,000 rows, no relay.
Six runs on a quiet machine at commit 81665ee, each the median of three alternated rounds of 0.8 s. The host took CPU away
by very different amounts, which is most of the range. The fence's trigger is in every row but the first.

| Design | Writes/s: median (range) | Below "nothing" in the same run | WAL bytes a write |
| --- | --- | --- | --- |
| Nothing | 90,600 (61,600-105,900) | | 147 |
| The fence alone | 80,500 (49,600-91,300) | 9-20% | 146 |
| Row trigger, B-tree on the transaction id | 39,100 (31,300-41,300) | 43-62% | 303 |
| Statement trigger with transition tables, B-tree | 38,200 (29,600-41,000) | 46-63% | 303 |
| **Row trigger, BRIN** | 57,900 (42,800-71,900) | 26-37% | 233 |
| Row trigger, no index | 61,500 (45,700-75,200) | 22-34% | 226 |
| Row trigger, a logical WAL message | 71,900 (46,900-82,800) | 15-27% | 212 |
| Row trigger that only gathers keys in a setting | 67,800 (49,400-92,800) | 10-33% | 145 |

The first version had the B-tree, on the guess that its cost was a few microseconds a write. It was a ceiling: however fast
the machine was otherwise, writes stopped at 41,000 a second, below the rate that a move must carry. Every writer inserts
at the right edge of that index, so the likely cause is the queue for its last page.

**The goal of 15% is missed, and no design here met it.** The fence and an almost empty trigger already spend that much.

- One row a transaction can be no cheaper than the last line, and needs a deferred trigger, which `SET CONSTRAINTS` disturbs.
- A WAL message looks cheaper by about ten points, but that figure leaves out `wal_level=logical` and the decoding. See below.
- No index is slightly cheaper than BRIN, and reads as fast while slots are small. But a `pg_dump` locks every slot for hours,
  and each batch would then read all of them. BRIN is summarized only when a slot grows, so it is insurance at 3-8%.
- Statement triggers gain nothing on single-row statements, and a parent's miss writes made directly to a partition.

The BRIN that was timed indexed an expression, 128 pages a range. The product's indexes a `bigint` column, 16 pages a range.
One later run of that, at a load average near 100, gave 73,000 writes/s against 89,000 for nothing, 49,000 for the B-tree, 85,000
for no index and 85,000 for a statement trigger with BRIN. Its rounds differed by a factor of two or more, so it ranks only the B-tree.

Smaller savings: each table has its own trigger function, with no `SET search_path`, and only the settings that its key's types
need. Sessions in the replica role have a second trigger, so the others evaluate no `WHEN`.

## An outbox in the log

The table above was unfair twice. Nothing decoded the log, and its load did not set `cleave.epochs`, so it took the fence's
long path, which routers never do. `BenchmarkCapture` now streams a `pgoutput` slot and counts every entry. It also tries no
trigger at all, with the keys decoded from the rows' own records. The applying half was not built, as it would be the same.
Medians of three alternated rounds, with `wal_level=logical` throughout:

| Design | Quiet 32 cores: writes/s (range) | Loss | 8 saturated cores, long path: loss |
| --- | --- | --- | --- |
| Nothing | 106,400 (105,600-108,700) | | of 54,500 |
| Native replication's decoding, no fence | 103,900 (99,000-104,500) | 2% | 16% |
| The fence alone | 100,400 (99,400-102,700) | 6% | 18% |
| Keys decoded from the rows, no trigger | 95,500 (91,700-95,900) | 10% | 35% |
| A trigger that only gathers keys | 92,500 (90,500-96,800) | 13% | 29% |
| A trigger and a WAL message, decoded | 84,700 (76,300-87,500) | 20% | 34% |
| Table, no index | 82,500 (78,800-83,200) | 22% | 33% |
| **Table, BRIN** | 81,200 (81,100-86,200) | 24% | 31% |
| Statement trigger | 78,500 (72,000-80,700) | 26% | 37% |
| Table, B-tree | 39,000 (39,000-41,500) | 63% | 45% |

So one design does meet 15%, where there is a core to spare for decoding. `experiments/wal-outbox/failover.sh` shows its price
in a store of three nodes:

| | One standby is down | After a failover |
| --- | --- | --- |
| PostgreSQL 15 | Decoding goes on | The slot is gone, so the copy starts again |
| PostgreSQL 18, with a failover slot | Decoding stops, though commits go on | Every entry is there |

A failover slot is safe only if decoding waits for every standby that might be promoted, so losing any one node would stop the
relay and every flip. A slot also holds the log: native replication's filled an 8 GB disk 94 s into the copy of 100 million
rows, and stopped the source. The table stays, and the goal stays missed.

## Where the trigger's time goes

Rounds that follow each other differ by more than the designs do. So each design got a table of its own, and one `pgbench` drew among them for each transaction of five
updates, with three clients and the data in memory. These are medians, on PostgreSQL 15:

| Design | µs a write | Over nothing |
| --- | --- | --- |
| Nothing | 40.2 | |
| An empty statement trigger | 42.4 | 2.2 |
| The fence | 44.6 | 4.4 |
| The fence and capture as they were | 62.8 | 22.6 |
| Without the BRIN | 61.2 | 21.0 |
| Also without `SET search_path` | 58.2 | 18.0 |
| **Also with fewer expressions, and `txid_current()` for two casts** | 56.4 | 16.2 |
| Also not keeping a transaction to one slot | 54.2 | 14.0 |
| A bare `INSERT`, with no slots and no change of key: the floor for a table | 52.0 | 11.8 |
| A WAL message, not decoded | 47.6 | 7.4 |

On saturated cores a loss of 15% allows 7 µs, which only a design with no row trigger meets. The last 2 µs were left, since one long transaction would then pin ever more slots.
`BenchmarkCapture` on 32 cores lost 29% and 31% before this, and 22%, 19% and 28% after it; three more runs were spoilt by their host.
The rate with no trigger varies most. Against the fence alone, the losses were 25% and 26%, and are 22%, 19% and 19%. **The goal stays missed.**

The `search_path` had been added because PostgreSQL reads `inserted.id` as a call of `id` once that column is gone. The bulk statement now names its columns bare, and `NEW.id` was never open to that.

Without the index, a `pg_dump` that pins all four slots would have each batch scan hours of entries. So a pinned ring gets more slots, as it did for long writers, and a large slot
gets its BRIN only when it cannot be truncated. One that a *writer* pins cannot get it, and is scanned until that writer ends.

**In a sale the relay costs far more than capture.** With three groups reversible at 500 orders a second, the hot table's trigger took 28 µs an order. The relay took
310 in the owners, 400 in the follower and 230 in the mover. Two of the tables were [confined](owners-code.md) for a domain with `CHECK (VALUE >= 0)`, at 9 ms for each statement.
Without that, the owners take 140-160 and the follower 130-150. These are single runs on four cores, where a whole order took 5,700.

## Keeping it flat

Deleting applied entries needs vacuum, which any long transaction stops. So the outbox is four tables. Writers read the current
one from a sequence, and the relay truncates the others with `NOWAIT`. A long transaction pins the one that it wrote. A
transaction that stays open and keeps writing can pin all four; then the outbox grows until it ends.

## Merging keys

The relay first let the source merge a batch, with `GROUP BY` and `ORDER BY`. On a loaded machine that took 1.8 s for a million
skewed entries and 4.3 s for distinct ones, against 0.1 s to read them, on one core and before any worker could start. The
mover now merges windows of 400,000 keys itself, and reads the next while the last is applied.

`BenchmarkCatchUp`, a million writes behind, quiet machine, both workloads at once. The third run was cut off by its time limit.

| Writes/s | Merged by the source (6851241) | Merged by the mover (281bb06) |
| --- | --- | --- |
| Inserts | 140,000; 150,000; 124,000 | 253,000; 253,000 |
| Skewed updates | 470,000; 591,000 | 656,000; 660,000 |

Native replication did not finish inside that limit. Beside it, 300,000 writes behind, on a shared machine at a load average of
73-179, in three alternated runs:

| Writes/s | cleave | Native | Ratio | Goal |
| --- | --- | --- | --- | --- |
| Inserts | 112,000; 52,000; 172,000 | 55,000; 43,000; 77,000 | 2.0; 1.2; 2.2 | 3 |
| Skewed updates | 460,000; 535,000; 407,000 | 65,000; 78,000; 89,000 | 7.0; 6.9; 4.5 | 10 |

Both goals are missed there. A busy machine hurts eight workers more than it hurts native's one.

On quiet machines the workers stood idle while a window was read. But rows are read as of the batch's snapshot, so a key can be
handed on when it is first seen, and its later entries dropped. The mover now does that for each 32,000 new keys of a table, and
hides the list from the planner, which estimated every key. One run each, a million writes behind:

| Writes/s | Before | After | Native |
| --- | --- | --- | --- |
| Inserts, one quiet machine | 376,000 | 447,000 | 103,000 |
| Inserts, separate machines | 284,000 | 433,000 | 126,000 |
| Skewed updates, separate machines | 587,000 | 747,000 | 91,000 |

## Lag

`BenchmarkLag` commits a mark in the owner and waits to see it in the follower, beside skewed updates and an open transaction
that has written to the table. These are the early runs, which waited for each mark before the next.

| Machine, length | Engine | Writes/s reached | p99 lag, ms | Largest outbox, MB |
| --- | --- | --- | --- | --- |
| Quiet, six runs of 8 s, B-tree | cleave | 8,100-11,500 | 42-50 | 4.5-6.5 |
| | Native | 9,000-14,400 | 4-9 | |
| Load average 120-200, three runs of 12 s, BRIN | cleave | 15,400; 27,200; 21,500 | 1,003; 584; 928 | 11-14 |
| | Native | 23,600; 38,400; 38,700 | 1,189; 1,867; 2,770 | |
| Load average 19-32, runs of 20 s, BRIN | cleave | 52,100; 54,700 | 391; 320 | 13-14 |
| | Native, one run | 54,700 | 1,391 | |

The quiet runs drew keys with a probability of 1/rank, and the lock on the hottest row, held across each flush, capped the load
itself. The load now leaves out the first hundred ranks. At low rates the lag is mostly the 20 ms between batches.

The first run of ten minutes, on a quiet machine, found what runs of 20 s could not. With the transaction open, 26 cores
were busy and the load itself averaged 18,700 writes/s, at a p99 lag of 1,335 ms. Without it, two minutes at 54,900 gave 92 ms.
The outbox and the mover's memory stayed flat in both. The likely cause is that no old version of a hot row can be pruned.
Native replication was run for only 30 s, so how much of the fall is PostgreSQL's own is not known. Some is the relay's, which
reads those rows by index in every batch: at 15,000 writes/s on separate machines the load's p99 was 1,663 ms, and 40 ms beside
native replication.

An idle `Drain` took 4 ms with one table and 3 ms with 140 (`BenchmarkDrain`, one run, load average near 70).

## Applying

A piece is `DELETE` by key and then `COPY`, in one message to each store. An upsert would keep hot updates cheap on the target,
but it fails when two rows swap a unique value, and cannot use an exclusion constraint or a deferrable key. It was not timed.

Keys are text, printed by the type's own function under fixed settings. Equal keys can print differently (`1.0` and `1.00`,
`citext`), and two workers would then insert one row twice. Such keys match on their text as well. The first query for that was
a semi-join, with which a test of 12,000 keys ran for over half a minute. Each key now probes the index, by construction.

## The way back

A flip was expected to need a hand-over of the position, made by whoever opens the target. It needs none. Both stores capture
from the start, the relay's own writes are left out, and each direction's position stays in its follower. A store that has not
been the owner has nothing new in its outbox, so the old position is still right.

## Wide rows

The relay cut a batch by its number of keys, so 2,000 writes a second to rows of 8 kB went to one or two workers, and a drain hovered near the 300 ms that a flip allows.
It now weighs a key by the bytes that its table's rows last had. `BenchmarkDrainOfWideRows`, 8 quiet cores, three alternated runs:

| A drain, ms | Median | Longest |
| --- | --- | --- |
| By keys | 146; 165; 144 | 383; 264; 228 |
| By weight | 60; 51; 45 | 152; 117; 162 |

On 32 cores, three runs of 6 s at 55,000 writes a second had a p99 lag of 222-229 ms.
