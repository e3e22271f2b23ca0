# Writing each page once

## The problem

A table of 5 GB cost the target 16.5 GB of log, and took twice as long as logical replication. Two steps could not have ended for 900 million rows.
A store has checksums, so the first change to a page after each checkpoint logs the whole page, even if the change is a hint bit. The copy logged each page,
the scan for stale rows logged it again for its hints, and autovacuum once more to mark it all-visible.

`BenchmarkBackfillUnderWrites -orders` has rows of 335 bytes, four indexes, two of them unique, and skewed writes. It counts the target's log up to the end of a last `VACUUM`.

## The log

| Option | Verdict |
| --- | --- |
| `COPY FREEZE` | It needs one transaction for the whole table, so no chunk could commit by itself. |
| Reading each chunk back, for its hints | Autovacuum would still log every page later. Not built. |
| **`VACUUM (FREEZE)` behind the copy**, every 32 MB | It finds the pages in memory and newer than the last checkpoint, and skips those that it has done. |
| **`wal_compression = lz4`** on the mover's connections | An index is logged as whole pages. So is each page that a changed row touches. |

With 3 million rows, 2,000 writes a second, 256 MB of buffers and a `max_wal_size` of 512 MB, on four cores with the data in memory. These are single runs, and the two changes were not run apart:

| The log so far, over the table's size | Rows copied | Indexed | Caught up | Verified and vacuumed | Seconds to catch up |
| --- | --- | --- | --- | --- | --- |
| Before | 0.90 | 2.20 | 2.66 | 4.23 | 21.8 |
| After | 0.98 | 1.18 | 1.35 | **1.43** | 19.3 |

## Where the time goes

8 million rows under the same writes, with a `max_wal_size` of 4 GB, on 32 quiet cores. Both stores share one disk. Three runs:

| Rows, s | Indexes, s | Catching up, s | Verifying, s | The log, over the table | The writers' p99, ms: before; during |
| --- | --- | --- | --- | --- | --- |
| 44.5 | 11.0 | 2.4 | 4.7 | 1.19 | 5.3; 14.4 |
| 28.5 | 9.0 | 1.5 | 21.4 | 1.19 | 4.4; 13.4 |
| 37.3 | 8.8 | 1.8 | 4.7 | 1.18 | 5.3; 12.5 |

**The governor is what limits the copy there.** The cores had room for eight chunks throughout, and it ran about one. Its probes took 3-8 ms in many windows, against 1 when quiet, and did so at a share of 0.4 as at 1.8.
So the harm probably comes with each flush of 4 MB, and not with their number. The writers' p99 is 2.4-3 times as long all the same, where the goal is 2. Smaller chunks were not tried, nor a disk for each store.
Logical replication's half of these runs failed: its subscription was in a store, which refuses one. That is mended, and the two have since met only on four busy cores, with 2 million rows in memory:

| Single runs | Seconds to catch up | The log, over the table | The writers' p99, ms: before; during |
| --- | --- | --- | --- |
| Logical replication | 18.4 | 3.94 | 8; 9 |
| cleave | 21.4, and 7.7 to verify | 1.25 | 7; 13 |

[A big table](big-table.md) goes on from here, with another governor and other bounds.

## Bounds

- **Stale rows** were found by a join and deleted through one array, which holds 67 million places. They are now deleted in the order of their places, from a temporary table. The join spills to disk.
  One run with 67.2 million parked keys left the right 101 rows, after 16 minutes on a busy core. Half of that went on noting the keys as missing. It is still one transaction in the target, which a pause or DDL starts again.
- **The keys that the relay waits for** at the end of a copy are at most a million.
- **A batch of over 4 million entries** only parks its keys, as [one that DDL interrupts](giving-way.md#a-backlog) does. It reads the outbox 16 MB at a time, each under a new snapshot, and tests each
  entry's id against the batch's. So only the first count of the entries holds a long snapshot of the owner. Slices by transaction id would each have had a saved position, but each would have read the whole outbox, which has no index.
  A mover that dies while it parks starts that again. The bound has a price: 3.3 million skewed entries took two workers 21.7 s this way, and 11.5 s as one batch. Ten minutes at 55,000 writes a second have not been run.
- **A large index** has its own connection, which a new term spares. So only the loss of the mover or of the target restarts it. It writes no row, so it needs its load and not the term.
- **A table with no key** is still settled in one statement. Its changes cancel each other out, and each slice would scan the table.

## Steering

A build cannot be slowed from outside. So a pause cancels it, and a limit has it run alone and with no helper. A limit counts the rows that are read again, and a tenth of those verified: counted in full, they doubled a throttled move.
It never holds back live changes: one under the rate of writes would keep a move from ever ending.

The time left is the effort left, at the pace since the operator last changed it. A row's copy counts 1, and 1 more for each 150 bytes. Each of its index entries counts 0.7, and verifying it half of its copy.
From halfway that gave 1.0 times the true time on four cores, and 1.4-2.4 times on 32, where the disk held back the copy alone. So the later steps are now eased by the square root of
the chunks that the cores had room for, over those that ran. That is a fit to these two machines. The smaller then gave 0.98 at halfway and 0.75 at three quarters, and the larger has not been run again.

## Following

The relay deleted each changed row and inserted it again, at an entry in every index. It now copies a large piece into a temporary table, and updates from that.
Listing what makes an update unsafe would have needed every unique and exclusion index, identity columns and publications. But each of those makes the statement fail, and never gives other rows.
So it tries, and a table for which that fails goes the old way. A table with mostly new rows does too. [Tables of one shape share the temporary one](bugs/relay-slows-with-each-table-that-it-updates.md). Arrays as parameters would need no table, but a piece of wide rows would have to fit in the mover's memory.

`BenchmarkFollowing -orders`, 300,000 rows, in µs of CPU a write. The builds ran side by side on four busy cores, once each, and agreed within 1% before the move:

| | Before the move | Owner | Follower | Mover | All, over before |
| --- | --- | --- | --- | --- | --- |
| 50 rows a statement, 10,000 a second: as it was | 20 | 44 | 48 | 6 | 4.9 |
| Updates in place | 20 | 43 | 28 | 5 | 3.8 |
| And a worker for each 2,000 keys, in place of eight | 20 | 39 | 20 | 3 | **3.1** |
| One row a commit, 2,500 a second: as it was | 113 | 170 | 60 | | 2.0 |
| Both changes | 113 | 174 | 29 | | **1.8** |

**The goals of 2.3 and 1.5 are missed, and capture is most of what is left:** 10 µs a row in bulk, and 35-55 alone. It was not changed. These are the µs that a trigger adds to a one-row commit, as medians of alternated rounds:

| | In a loop inside the backend, to 14 | Over a socket, to 86 |
| --- | --- | --- |
| Today's | 18 | 51 |
| With one test for an unchanged key, and no variable for it | 16 | 44 |
| Also not keeping a transaction to one slot | 13 | 37 |
| One `INSERT` and nothing else, which cannot rotate slots | 9-12 | 29 |
| An empty trigger | 7 | 12 |

The third row could keep long transactions to two slots, if the slot's sequence also had the id at which it last turned, and only older transactions used the setting.
A statement trigger would spare bulk updates most of their 10 µs, and cost single rows more. Both kinds would fire, so a table cannot have the better of each.

## A small move

Declaring, moving, flipping and finishing a table of one row takes 3 s, and 4.9 s of CPU in all processes. The guess was that describing the schema eight times was most of that. It is 8%.
The profile is flat: 61% is PostgreSQL's, mostly parsing and planning in backends that run each function once, and about a second is what the cluster uses when it is idle.
Three catalog queries were needlessly slow. One of them named 3,300 built-in functions by `regprocedure`, which takes time with the square of their number.
They took about 0.2 s together, which is within the noise: three alternated runs gave 3.9-4.2 s of CPU before, and 3.6-4.4 after.
