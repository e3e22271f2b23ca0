# A big table

## The problem

Nothing over 100 million rows had been copied, and no one command did what a run of 900 million needs. That run takes most of a machine, so it gets few tries.
And with cores to spare, the copy ran one chunk at a time.

## The command

`shop big` fills a table of two integers, and moves it while 128 writers update, delete and put back its rows through two routers. Each row has one writer, who draws among its rows by 1/rank
and names the version that it expects. So every answer is checked, and a write whose answer was lost can be sent again. The movers are killed at 20% of the rows and in the verification,
the source's primary at 40%, and the target's at 60%. After a flip and a reversal the writers stop, and each store's copy is compared with their record while that store owns it.

`--plant` loses one write in the follower after the last verification. With 30 million rows the run then failed with "1 of the 390988 rows that were written are gone or have lost their writes".
`TestPlantedFaultsAreFound` has seven more faults.

## 900 million rows

On a machine with 32 cores and 125 GB of memory:

    make build
    TMPDIR=/var/tmp scripts/with-postgres bin/shop big --rows 900000000 --target-dir /dev/shm --set wal_compression=lz4 --keep /var/tmp

| It needs | |
| --- | --- |
| In `TMPDIR` | 62 GB: 33 of rows, 20 of index, and the log. It refuses to start with less. If checkpoints fall so far behind that under 2.7 GB are free, the writers wait, and it says so. |
| In `/dev/shm` | 83 GB: the same, and 21 that the mover wants free to sort the index |
| Other memory | About 14 GB: 8 of buffers, 2 for the writers' record, and 1 for the mover. So for most of the run the source's files do not fit in the kernel's cache. |
| Time | About 95 minutes. The disk decides: each write logs a whole page, and many must first read one. |

With the stores the other way round, the copy would wait for 40 GB of room for its index.

**It passed at its first try,** at 19077eef, on 20 cores of an AMD EPYC. Builds and tests filled the other 12, and used the same disk. Both copies had the 896,421,489 rows that the writers
had recorded, after 47.6 million writes to 18.5 million rows, of which 128 statements were sent again. The flip stalled writers for 175 ms, and the reversal for 73.
**The move took 82 minutes, where the aim is an hour, and the writers were up to eight minutes behind their schedule.**

| Step | Seconds | Times that of 30 million rows | Writes a second, of 10,000 offered | Most that one was late, s | Target's files, GB |
| --- | --- | --- | --- | --- | --- |
| Fill and index | 539 | 40 | | | |
| Before the move | 10 | | 10,149 | 0.3 | |
| Rows, with three kills | 606 | 22 | 9,654 | 66 | 37 |
| Deleting changed rows | 654 | **152** | 10,273 | 33 | 60 |
| Index | 373 | 36 | 7,329 | 109 | 76 |
| Reading 8.3 million keys again | 1,281 | **298** | 7,427 | 447 | 59 |
| Verifying, with a kill | 1,987 | **107** | 10,972 | 474 | 58 |
| Following, flip and reversal | 50 | | 11,557-19,701 | 261 | 58 |

The movers took 586 MB at most. The source's only node was back 34 s after its kill, which is where the writers first fell behind.

The guess, from the pace of 30 million rows, was 45-60 minutes in all. It missed these:

- **The source was overloaded.** The target's files in memory left it 35-50 GB of cache for 53 GB of table, beside the other work. Its disk was 79-95% busy, at 10,000-43,000 operations a second.
  Writers who are behind send as fast as they can, so the cores stayed 65-85% busy. The governor rightly found no room, and ran one process in each of the two steps where that was looked at.
  No run without a move was made under that shortage of cache, so **how much of the writers' delay is the move's is not known**. They did reach 17,000 a second as soon as the verification ended.
- **A step's width is chosen once.** The scan for stale rows began without helpers, and so went on alone for 11 minutes. Its hash join missed the processor's cache at each row, and spilled the table's keys, 23 GB.
  On 40 million rows and 3 million keys, four times the `work_mem` ended the spilling and saved no CPU (76 s, against 69 and 77 for the two forms of the step, once each on busy cores). So nothing was changed.
- **A slow step lengthens the next.** Each minute of the two steps after the rows left about 300,000 more keys to read again, at random, and those went at 6,500 a second.
  The verification's last nine minutes compared such rows by key, since they lie at the heaps' ends.
- **Progress stands still in those steps.** `status` names the step, but showed 36% for 11 minutes, 73% for 21, and 99% with "7 s left" for 9. The time left was 0.90 of the true one at a quarter, 0.42 at half, and 0.47 at three quarters.

### Smaller runs

| Seconds, in single runs | Fill and index | Rows, with three kills | Deleting | Index | Reading again | Verifying, with a kill | Most disk, GB: source; target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 million, 3,000 writes a second, in memory, on shared cores | 2.4 | 8.8 | 0.5 | 1.2 | 0.7 | 11.6 | 0.8; 0.4 |
| 30 million, on 20 cores, placed as above | 13.6 | 28.1 | 4.3 | 10.3 | 4.3 | 18.5 | 3.6; 3.6 |
| 100 million, on 32 cores whose host withheld a sixth of their time | 81 | 87 | 14 | Cut off by a time limit | | | 8.9; 7.7 |

The run of 30 million passed, under 10,000 writes a second. Its flips stalled for 26-51 ms, the movers took 229 MB, and the time left was 1.52 of the true one at halfway.
No step grew over nine times from 3 million, but the two runs had different cores and rates, so that shows little.

## The governor

It halved the copy whenever the 90th percentile of its probes passed 1.5 times the quiet one. The guess was that fewer chunks, or smaller ones, would spare the writers. These are single runs with the share
fixed: 3 million rows of 335 bytes under 2,000 writes a second, on 20 cores, with both stores on a disk that other work used too. The writers' median and p99 before were 1.5 and 4.6 ms.

| Chunks at once; their size | Rows, s | The writers' median; p99, ms | Indexes, s | The writers' p99, ms |
| --- | --- | --- | --- | --- |
| 1; 4 MB | 9.8 | 1.4; 80 | 10.7 | 42 |
| 2; 4 MB | 6.7 | 1.7; 16 | 5.6 | 252 |
| 4; 4 MB | 3.4 | 1.3; 10 | 2.6 | 46 |
| 8; 4 MB | 2.7 | 1.7; 11 | 4.1 | 35 |
| 4; 1 MB | 4.0 | 1.2; 52 | 3.0 | 51 |
| 8; 1 MB | 2.8 | 1.5; 16 | 2.4 | 112 |
| 8; 256 kB | 4.2 | 1.3; 153 | 3.5 | 54 |

**Neither helped.** A commit that meets a flush waits for it, and over 1% of them do at any pace that would end the copy. So backing off only made the harm last longer.
The governor now holds the probes' median to that bound, which shows queueing, and allows the slow ones 10 ms more. Stalls of 200 ms, as from dropped packets, still halve the copy.

Index builds and the scan for stale rows mostly compute, yet took their processes from the same share. In a target with no clients their helpers now go by the idle cores. PostgreSQL has seven workers to give by default,
and the first builds took them all, so each now asks for its part.

`scripts/bench-big-table ROWS -orders -log 4GB`, with a serial key, in single runs. All are at 10,000 writes a second but the first, which is at 2,000 and had other work on its cores:

| Rows; cores; where the target is | Seconds to catch up, and to verify | Logical replication's | The writers' p99, ms: before; during |
| --- | --- | --- | --- |
| 4 million; 20; the same disk. Before these changes | 14.8 + 2.8 | 27.0 + 1.8 | 4.6; 43 |
| 5 million; 32; the same disk. Before the workers were shared out | 16.8 + 3.6 | Not run | 6.5; 25 |
| 4 million; 20; memory | **8.9 + 3.1** | 33.7 + 1.8 | 3.5; 8.1 |
| 15 million; 16; the same disk | 88 + 12 | Cut off by the run's time limit | 68; **10,158** |

In the last the writers fell 10 s behind. That build started all four indexes at once. On the source's machine they now wait for the share again.
**So half of logical replication's time is shown only for 4 million rows and a target that shares no disk, and twice the p99 is missed in every run.**

### Where the writers fall behind

That run of 15 million was repeated once under each rule, with the writers' times taken by 5 s. They have 16 connections, so they fall behind when a transaction takes over 8 ms. Before the move it took 1.3-1.6.

| The slowest write, ms; a transaction's mean, ms | The median's rule | The old rule |
| --- | --- | --- |
| The rows' first 30 s | 44; 2.9 | 62; 2.7 |
| Their next 20 s | 140; 4.1 | 54; 2.5 |
| Their last seconds, deleting changed rows, and the indexes | **2,433**; up to 10 | **5,370**; up to 11 |
| Deleting and reading again what changed since | **1,758**, when the run was cut off | **4,507** |
| Seconds that the rows took | 55-60 | 60-65 |

**So the stalls of seconds are not the new rule's.** The writers waited for their log's flush, on the disk that the target was writing to. Under the old rule the share was at its least meanwhile, to no avail:
**the share does not pace the deleting of changed rows, nor an index build that has begun.** Each changed row dirties a page of its own, and after the builds one in each index. That is open.
Also, a window counts as quiet while rows are being deleted, and the quiet median went from 0.8 to 2.6 ms in one run.

Bounding the probes' mean in the median's place was tried, since the mean is what a fixed pool of connections feels. With 7 million rows, once each, it changed nothing that showed: the slowest write took 87 ms against 87 on one disk,
and 39 against 58 with the target in memory. It was not tried at 15 million.

## A backlog

`shop big --rows 10000000 --rate 55000 --together 50 --behind 3m --kills=false --set shared_buffers=2GB,max_wal_size=4GB`, once, on 16 cores with both stores in memory:
three minutes drained in **115 s**, through 12 migrations of at most 6 s. The flip then stalled writers for 55 ms, and both copies matched 18.7 million writes.
**At that pace ten minutes take 6.4, where the goal is five.** They would also leave 1.8 GB, which is over the outbox's cap unless the table is larger.

A key is deleted and read again once for each window of the backlog that has it. Those windows now hold 2 million keys, in place of 400,000. Counted in a simulation of the writers, that leaves 3.1 million
of this run's 4.7, and 15 of 20 for ten minutes on 100 million rows. It has not been timed. A batch of 50,000 also spends about 70 ms on its list of missing keys, while its workers wait.
Deleting from that list beside them would let a paused mover hold up a `DROP TABLE`.

## Time left

From halfway it gave 0.36 and 0.46 of the true time on fast copies, since a build with helpers scans quickly and then writes alone. So that writing now counts as most of a build, each table counts one more index for its changed rows,
and narrow rows cost as much to verify as to copy. It then gave 1.98 where the disk held the copy back, and 0.37 under 55,000 writes a second, where reading changed rows again was a third of the move.
**The goal of 30% is missed.** The weights are constants, and the steps' paces are not.

## Bounds

| Step | What bounds it |
| --- | --- |
| Finding stale rows | One parallel hash join, which spills beyond 128 MB a process. It is one transaction, like an index build, and shorter. Giving the planner a truer estimate of the keys made it join in the leader alone, so it gets none. |
| A table with no key | Its changes are applied 16 million at a time, sliced by the hash of the row. Not so for those that arrive during the index builds, if it has a unique index: more than 67 million deleted rows there still undo the move. |
| Verifying | Rows that changed during the copy lie at the heaps' ends, in different orders. Each that finds no equal costs a lookup in both stores. Up to 8 million of a large table now wait for one, in place of 2, for about 1 GB. This is by reading, and was not measured. |
| Parking a backlog | **It has no saved position.** A mover that dies while it parks starts that again. The outbox's cap bounds it. |

`pause` did not hold a backlog's slices. It does now, unless a verification waits for them.

## Capture

µs of a backend's CPU for each updated row, over a socket. The designs took turns statement by statement on busy cores, in one run of PostgreSQL 15, with hand-written triggers:

| Design | One row a commit | 50 rows a statement |
| --- | --- | --- |
| No trigger | 68.6 | 3.4 |
| As it was | 111.8 | 10.0 |
| **One test for an unchanged key, on its values** | 104.4 | 9.4 |
| Also keeping only transactions older than 100 ms to one slot | 101.7 | 9.5 |
| Keeping none to one slot | 95.7 | 9.2 |
| One `INSERT` and nothing else | 88.9 | 8.3 |
| A statement trigger with the old and new rows, which notes each key twice | 115.9 | 6.6 |
| One with the new rows alone, which misses a changed key | 104.8 | 5.4 |

The third row was taken, which saves a sixth of the trigger. **The goals for a reversible group, 1.5 and 2.3 times the CPU, stay missed.** Of the first, even the bare `INSERT` and the follower leave nothing for slots or the fence.
The last row would need a second trigger for changed keys. `UPDATE OF` misses what a `BEFORE` trigger does, and a `WHEN` is parsed in every statement.
