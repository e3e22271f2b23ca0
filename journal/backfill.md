# The backfill

## The problem

Copy 900 million rows while they change, with no long snapshot, and never let a copied row beat a newer write or bring back a
deleted one. Resume after any crash, and let teams run DDL meanwhile.

## Options

These were weighed by argument; only the last was built.

| Design | Why not |
| --- | --- |
| Key ranges; the relay applies everything and leaves tombstones | Every copied row goes through a staging table and an anti-join, with the key's index kept up row by row. |
| Key ranges; the relay drops or parks keys by the state of their range | A uuid key makes the source read at random. Text ranges depend on collation. A table with no key needs a second design. The relay still cannot write during an index build. |
| **Page ranges into a bare heap; the relay parks all of the table's keys** | A row can be copied twice or not at all, and parked keys take room in the target. |

The last one's flaw is harmless: a row that moved has changed, so its key is parked. Once the relay has passed the last chunk's
snapshot, one scan deletes the rows of all parked keys. What remains is a subset of one version of the table, so every unique
index can be built, the primary key too. The relay then reads the deleted keys again, 20,000 with each batch.
`models/backfill.pml` checks this with two movers in 1.5 million states, and finds each of four planted faults.

A table with no key parks whole rows with their page and transaction id. A change counts only if its page's chunk did not
show it. `VACUUM FULL` moves rows without a trigger, so each chunk checks the table's file, and a new file restarts that table.

## Indexes last, without dropping them

Routers send DDL to every store, so an index that was dropped for the copy would make `DROP INDEX` or a new foreign key fail,
and would have to be remembered across crashes. Instead the copy clears `pg_index.indisready`, and `REINDEX` sets it again. The
catalog is the to-do list. That is a direct catalog update, which needs a superuser; tests on 15 and 18 check every B-tree
afterwards with `amcheck`.

DDL that waited for an hour-long build would hold its lock in the source all that time. So the mover cancels a build as soon as
a client waits for it, and starts that index again. Frequent DDL on one huge table can therefore keep it from finishing.

A `NOT VALID` check can have older rows that fail it. They must arrive too, so after such a failure the mover hides that
table's checks from its own transactions.

## Figures

`BenchmarkBackfill`: 2 million rows of 150 bytes, a primary key and two more indexes, from set-up until following. PostgreSQL 15,
a quiet 32-core virtual machine, six runs over commits 6851241 and 281bb06, whose backfill is the same. Native is binary
logical replication with the indexes built afterwards.

| | Rows/s, in run order | Median |
| --- | --- | --- |
| cleave | 354,000; 718,000; 660,000; 804,000; 643,000; 693,000 | 677,000 |
| Native | 376,000; 353,000; 335,000; 365,000; 358,000; 313,000 | 355,000 |

That is 1.9 times native, just short of the goal of two, and short of a million rows a second. The slow first run is
unexplained. The process, which held the mover and the benchmark, took at most 31 MB from the system.

One run of 8 million rows, with the machine shared, gave 1,025,000 rows/s against native's 372,000, in the same 31 MB. So fixed
costs probably weigh on the smaller table.

On separate machines, under 10,000 hot updates, deletes and re-inserts a second, 10 million rows of 92 bytes took 15.4 s and
100 million took 198 s. That is 1.3 times as long a row, probably because the larger table no longer fits in the buffers.
An earlier run of the larger one was lost to the test harness's one-minute limit on `verify`.

## The throttle

The mover cannot see the application's latency, so it times tiny replicated commits of its own, in each store that has clients.
Every 10 s it holds the copy back to learn their quiet time. When their 90th percentile is over 1.3 times that, or the relay is
a second behind, it halves the number of chunks in flight, down to one for a tenth of the time. With no clients it runs flat out.

`BenchmarkBesideACopy`: 5,000 skewed writes a second, open loop, beside the copy and verification of a million rows. Six runs:

| p99 before, ms | p99 beside, ms | Ratio | Rows/s copied |
| --- | --- | --- | --- |
| 5.4-7.5 | 11.0-14.2 | 1.6-2.1 | 258,000-423,000 |

The goal of 1.5 is missed. These copies lasted about 3 s. The throttle can delay an index build but not slow it, which may be
why. No run was made without the throttle, so its own effect is not known.

## Dropped packets

On separate machines the same benchmark, with 10 million rows, was far worse: a p99 of 594 ms against 18 ms. A trace showed
that the throttle did its job, and held the copy near one chunk at a time, while single commits took 211-229 ms. That is TCP's
shortest wait before it sends a lost packet again. Even one chunk goes in a burst of several megabytes, which overflowed the
tunnels' queues. The probes were too few to be hit, so no setting of the throttle could have helped.

The mover's connections to a store less than 5 ms away now have socket buffers of 128 kB.

| | p99 before, ms | p99 beside, ms | Rows/s copied |
| --- | --- | --- | --- |
| The kernel's buffers | 17.9; 6.9; 9.9 | 594; 164; 38 | 368,000; 582,000; 499,000 |
| 128 kB | 7.9; 7.6 | 14.3; 11.0 | 634,000; 698,000 |

The last run of the first row came between the two of the second. The load shared the mover's machine, so its packets met both of the copy's streams.

## Indexes side by side

Index builds waited for the throttle, which times the source, though they run in the target. With all of them at once, each with helpers, the copy of 4 million rows under 10,000 writes a second
took 14-18 s in place of 20-28 s. But that was on three cores for both stores, and the writers' p99 rose from 21-41 ms to 173-496. So they go at once only if the target has no clients, and either is
another machine or has let the throttle open fully.

## Idle cores

A probe is slow only once the cores are full, so the governor never ran over two chunks, on any machine. It now reads `/proc/stat` through each store that has clients, for the cores
in that backend's affinity, and keeps a quarter of them idle. The share doubles until it first hurts. Index builds and the scan for stale rows take their parallel workers from it.
Giving the bulk backends a low priority was not tried: one that is put aside with a lock on the log would stall every commit.

On busy cores the quiet time varied from 2 to 14 ms between samples, and one lucky sample held the copy at a tenth for ten seconds. So it is now the median of three, and one window that is a little slow only stops the growth.

`BenchmarkBackfillUnderWrites`, 5 million rows under 10,000 writes a second, on 32 cores with both stores on one disk, alternated:

| | Copy, s | Check, s | The writers' p99, ms |
| --- | --- | --- | --- |
| Logical replication | 28.6; 24.6 | 2.3; 2.7, at rest | 9; 9 |
| cleave | 11.2; 14.1 | 3.0; 2.9 | 21; 42, from 6; 8 |
| cleave, with a uuid key | 19.4 | 4.6 | 24 |

The host took 38 CPU seconds from each of cleave's last two runs, and a third run of logical replication passed its time limit. The cores had room for eight chunks throughout, and the shared disk's commits held the rows to about two.
So the copy is 2.2 and 1.6 times as fast, and **the writers feel it more.**

With the target's data in memory (`-follower-dir`), on a quiet host:

| Seconds to copy and to check | Logical replication | cleave | Times as fast | cleave's writers' p99, ms: before; during |
| --- | --- | --- | --- | --- |
| A serial key | 30.0 + 2.3 | 9.8 + 2.0 | 2.7 | 5; 15 |
| The same | 20.0 + 2.0 | 9.9 + 7.2 | 1.3 | 5; 13 |
| A uuid | 38.1 + 2.4 | 12.4 + 7.9 | 2.0 | 6; 11 |

Logical replication left the p99 as it was. So the shared disk is only part of the harm, and how the rest divides among capture, the relay and the copy is not known. The two slow verifications
were not traced. In a slow one on four cores, single slow windows kept the share under one.

## Beyond memory

`-uncached` drops both stores' files from the kernel's cache every 2 s. The first such run, of 50 million rows with 1 GB of buffers, did not end. A million keys had been parked during the index builds, and one
statement deleted their rows at a read of the disk each, no faster than the writers parked more. The rest was then settled in the relay's turn, which stood still for 90 s before the run was stopped.
Those keys are now settled by eight workers, in rounds, until few are left.

The largest runs had rows of 52-60 bytes and three indexes, under 10,000 writes a second. Both stores and the load shared four cores and a busy disk, so the share stayed near one. Single runs:

| Rows | Copy, s | Verify, s | Longest snapshot, s | The writers' p99, ms: before; during |
| --- | --- | --- | --- | --- |
| 5 million | 24 | 5 | 0.1 | 11; 48 |
| 50 million | 246 | 63 | 0.2 | 22; 438 |
| 5 million, uncached, with 100 MB of buffers | 33 | 7 | 0.3 | 173; 1,106 |
| 50 million, uncached | 397 | 197 | 3.5 | 16; 17,700 |
| 30 million with a uuid key, uncached, beside another cluster | 353 | 152 | 2.3 | 228; 33,800 |

Ten times the rows took 10.5 times as long in memory, and 14.6 times beyond it. The two uncached runs with a serial key are from before the replay was paced, and before a moved row was looked up only once.
**Beyond memory the writers fell many seconds behind.** Their own reads and the relay's met on one disk, and the relay is not throttled; how much the copy added was not separated. 200 million rows have not been run.

## Disks

No SQL function gives a disk's free space, and only a managed store has a supervisor that could. `COPY FROM PROGRAM 'df'` serves both kinds, and a move has a superuser anyway.
On a disk of 400 MB, the copy of a table of 330 MB paused with 51 MB free, and DDL went on. With the rest filled from outside, `abort` freed 160 MB: it may commit the emptying of a table before it has room for the new, empty indexes.

Refusing writes would cap an outbox too, and would take the application down for the sake of a copy. So an outbox that is larger than its tables is dropped, and they are copied again.
