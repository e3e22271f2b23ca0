# What do ordinary transactions still pay for, when no row is hot?

**Method.** `pg_stat_statements` counted each store's statements for one transaction, under 128 pgbench clients. CPU is from `/proc`.

| Found | Change | Gain by itself |
| --- | --- | --- |
| A load's first moments look like a rush, so a few updates are deferred. For the next 10 s every update of those tables was rehearsed as well as run, to learn whether it could take the last of its row. | Only an update whose condition or check reads what it sets can do so. No other is rehearsed. | Two round trips of a transfer, and one of a block. |
| A finish was two transactions with a `Sync` each, so two packets came back, and its count was planned each time. | One `Sync`, and a prepared count | A packet, and 19 µs of planning |
| Listings of a store with nothing prepared had no pace: 0.6-0.8 for each transfer. | Those that nobody waits for yet are 1 ms apart | Not measured apart |
| A lone update of a crossed table waited for a listing, and then took its two round trips. | It runs ahead of its barrier, as one in a block does, with the listing in its own flight. | One round trip of three, if no commit is under way |
| Each read of a crossed table had a probe, and the general program. | While no commit is under way it has the plain program, and a pipeline's reads share one listing. | From 0.42 of the direct rate to 0.60, in single runs. A read of any other table had 0.74. |

A listing in each write's flight grows with the number prepared, and so does the question to their decider. So above four, writers go back to the shared listing, which is paced.

## Result

One machine ran everything on 20 cores, beside twelve that were overloaded. Each figure is the median of three alternated runs of 3 s, with unnamed statements from 128 clients. The other protocols were not timed.

| Thousands a second | One store | Split | Ratio | Aim |
| --- | --- | --- | --- | --- |
| A block of three statements | 23.4 | 12.2 (12.0-15.3) | 0.52 | 0.6 |
| The same, while reversible | 24.1 | 10.1 (8.1-10.5) | 0.42 | 0.5 |
| A transfer | 28.7 | 6.1 (5.7-6.4) | 0.21 | 0.3 |
| A read of a crossed table | 311 | 157 (155-171) | 0.51 | 0.7 |

**All four are missed, and the transfer's ratio has not moved.** It is bound by waiting: a third of the cores were idle. In one run its commit took 8.7 ms, where one store's whole transfer took 3.3.
Three replicated writes in a row made 6.2 ms of that, on one disk that six servers flushed, and the barrier 2.5. A writer now hurries its listing before `PREPARE`, which is in the figures above.
So unless a write takes less time than it does for one store, a third is the limit for a fixed number of clients.

## Not built

| Step | Why not |
| --- | --- |
| Ask for the listed decisions in the decider's own flight, and wait for those in the finish's | It saves no trip where rounds are shared, and each transfer would ask about all the others that are prepared. Whoever settles a participant would have to keep that order too. |
| No barrier for a writer, since queries check their snapshots | Writes in a block and volatile functions [do not](order-of-commits.md). |
| One closing statement | What could be merged is a `SET LOCAL` of about 4 µs. |
| One flight for a lone write | [The reasons](general-path.md#not-built) stand. |
