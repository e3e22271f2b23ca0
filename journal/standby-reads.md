# Reads on standbys

## The problem

A team with a read replica could not split: an asynchronous standby blocked every move, and after a flip it refuses the group's tables. Meanwhile two of each managed store's three nodes only replayed.

## Options

| Option | Verdict |
| --- | --- |
| Send reads to a standby as it is | Stale, and two stores' standbys show halves of a transaction. |
| Wait for the session's own last write | It misses what other sessions have had acknowledged, which the promises cover. |
| Wait for the primary's position, after the barrier | Never behind, but it can be ahead: a standby replays a commit that still waits for its majority. The next read on the primary misses that, and a failover may lose it. |
| That, and afterwards a replicated write on the primary | Earlier commits are then released, but not surely visible yet. |
| That, and afterwards ask the standby which of the primary's open transactions it has seen commit, and wait for those | Released, and wrongly taken for exact: a snapshot between two of the primary's [may be none that it had](bugs/standby-read-shows-commits-in-another-order.md). |
| Give the standby the primary's snapshot | Not built. It takes a forged file, and a standby cannot map subtransactions to their parents. |
| Bind the statement, and run it only if the standby still has no commit beyond the primary's snapshot | Chosen. A failed try costs no scan. |

A read that passes is one that the primary could have given during the statement. So the marks, the read guards and the confirmation after a flip need no second form, and any failure just runs it on the primary.

A session asks by a setting. `target_session_attrs=standby` is judged by the driver, from what the server says before it knows what is wanted, so it would need a second port.

## Figures

These are of the released design.

One client, three nodes of PostgreSQL 15 that share two cores with the rest of the cluster, three alternating runs of 30 scans of 200,000 rows and 300 point reads.

| | On the primary | On standbys |
| --- | --- | --- |
| The primary's CPU for a scan, ms, its idle work included | 105, 114, 110 | 10, 9, 8 |
| The busier standby's | 2, 2, 3 | 58, 56, 55 |
| A scan, ms | 108, 124, 117 | 140, 131, 119 |
| A point read's median, ms | 0.44, 0.33, 0.35 | 1.27, 1.30, 1.30 |

The busiest node's work for a read falls 1.8 to 2.0 times, against a roofline of 2.

With each node on four cores of its own, on a 32-core EPYC: `scripts/bench-standbys`, 16 clients scanning 200,000 rows beside 200 writes a second, three runs of 12 s each way.

| Reads a second | On the primary | On standbys | Times | Cancelled, and run again on the primary |
| --- | --- | --- | --- | --- |
| With `hot_standby_feedback` | 15.9, 17.8, 14.6 | 30.0, 31.7, 34.8 | 1.89, 1.79, 2.38 | None |
| By default | 16.9, 14.2, 16.5 | 26.9, 24.3, 29.0 | 1.59, 1.71, 1.76 | 28-35% |

So the aim of at least doubling is missed in two runs of three, and the third is above the roofline of 2 only by noise. Passing it takes a share for the primary, which a session that asks for standbys means to spare. That was not built.

`hot_standby_feedback` stays off by default, since it would keep a hot row's dead versions for a whole reporting interval. What that would cost a sale was not measured.
