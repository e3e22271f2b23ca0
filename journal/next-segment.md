# Can a new log segment be made before commits wait for it?

**Problem.** A young store has no segments to recycle, and a split's new stores are young. In a sale of 2,500 orders a second, the stores of orders and of stock each began a segment every 1.5 s.
PostgreSQL fills it with zeros and flushes it while all commits wait, which took 15 ms on the primary. Orders near such a moment were 20-30 ms slower. **That is still so.**

| Option | Outcome |
| --- | --- |
| `wal_init_zero = off` | [Tried earlier](batches.md), and no better. Every flush then has blocks to allocate. |
| The supervisor writes the next segment and links it in, as a checkpoint does | [Built](../experiments/next-segment/unsafe.patch), and **unsafe**. It was not timed. |
| Files with past names, which a checkpoint recycles under its own lock | Not built. It is safe, but needs a checkpoint for each `min_wal_size` of log, and each of those brings a wave of whole pages. |
| Segments that are made while PostgreSQL is stopped | Not built. A promotion keeps only ten of the old timeline's. |

The wrong guess was that a link, which replaces nothing, can do no harm. A review found that PostgreSQL replaces ours: `InstallXLogFileSegment` sees that the name is free, and later renames over it.
Only its lock makes that safe. If the link falls in between, a backend can open our file, write to it and acknowledge a commit, and the rename then drops that log.
