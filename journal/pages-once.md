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

## Bounds

- **Stale rows** were found by a join and deleted through one array, which holds 67 million places. They are now deleted in the order of their places, from a temporary table. The join spills to disk.
- **The keys that the relay waits for** at the end of a copy are at most a million.
- **A batch of over 4 million entries** only parks its keys, as [one that DDL interrupts](giving-way.md#a-backlog) does. It reads the outbox 16 MB at a time, each under a new snapshot, and tests each
  entry's id against the batch's. So only the first count of the entries holds a long snapshot of the owner. Slices by transaction id would each have had a saved position, but each would have read the whole outbox, which has no index.
  A mover that dies while it parks starts that again.
- **A large index** has its own connection, which a new term spares. So only the loss of the mover or of the target restarts it. It writes no row, so it needs its load and not the term.
- **A table with no key** is still settled in one statement. Its changes cancel each other out, and each slice would scan the table.

## Steering

A build cannot be slowed from outside. So a pause cancels it, and a limit has it run alone and with no helper. A limit counts the rows that are read again, and a tenth of those verified: counted in full, they doubled a throttled move.
It never holds back live changes: one under the rate of writes would keep a move from ever ending.

The time left is the effort left, at the pace since the operator last changed it. A row's copy counts 1, and 1 more for each 150 bytes. Each of its index entries counts 0.7, and verifying it half of its copy.

## Following

Capture was left alone. In a loop inside one backend, medians of 15 alternated rounds:

| µs that a trigger adds to a write of 14 | One row a commit |
| --- | --- |
| Today's | 17.7 |
| With one test for an unchanged key, and no variable for it | 15.6 |
| Also not keeping a transaction to one slot | 12.8 |
| One `INSERT` and nothing else, which cannot rotate slots | 9.4-12.0 |
| An empty trigger | 6.5 |

So at most 5 µs could be had, of the 150 that such a commit costs its server over a socket.

## A small move

Declaring, moving, flipping and finishing a table of one row takes 3 s, and 4.9 s of CPU in all processes. The guess was that describing the schema eight times was most of that. It is 8%.
The profile is flat: 61% is PostgreSQL's, mostly parsing and planning in backends that run each function once, and about a second is what the cluster uses when it is idle.
Three catalog queries were needlessly slow. One of them named 3,300 built-in functions by `regprocedure`, which takes time with the square of their number.
