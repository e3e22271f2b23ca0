# How do many routers share a cut?

## Problem

Each `REPEATABLE READ` transaction took a connection to every store, and its router closed every gate until all had their snapshots. So the gates' share of the time grew with the routers.
With 110 audits a second through 12 routers, an update's p99 rose from 15 ms to 100-770.

## Design

A transaction waits, with no connection, for the exported snapshots that joins already shared. It imports one in the pipeline of its first statement in that store. From five routers on, a coordinator takes the cut,
and each router is one reader. `models/moment.pml` shows why a reader may join only a cut that has not begun, and import only on the same run of the server.

| Who keeps the snapshots for a long transaction | Verdict |
| --- | --- |
| The exporter, until the transaction ends | Not built. A coordinator's restart would fail an hour's report, and `CREATE INDEX CONCURRENTLY` would wait for a backend that no deadlock detector can tie to the transaction. |
| The exporter, for a few seconds | Not built. One slow statement would fail the next. |
| **After 100 ms the router imports the rest, on connections that wait for the session** | A long transaction then holds what it did before. Until then the exporter's loss gives `40001`. |

A transaction that has locked a table takes its own cut, as before. One that has only sent savepoints [leaves them for the import](bugs/savepoint-before-a-slow-cut.md).

Reading found a race in the old code too, though no test has shown it there. A first query was routed before its cut, so after a flip in between it read the old owner beside the others' later snapshots. It is now routed again.

## Figures

All are from four cores of a busy machine, clients included. None was repeated on 32.

Ten routers, four stores of one node and 420 tables had 300 updates and 60 transfers a second. Runs of 6 s alternated in one cluster, by the switch `shared_cuts`. Latencies are in ms.

| With 110 audits a second | Updates' p50 | Their p99 | Audits' p50 | Their p99 | Age of a store's oldest snapshot, p90 |
| --- | --- | --- | --- | --- | --- |
| No audits | 2.5 | 17 | | | 0 |
| Each router's own cuts | 5.3, 3.5, 3.9 | 45, 30, 28 | 17, 13, 18 | 104, 52, 82 | 58, 19, 20 |
| **The coordinator's** | 2.4, 2.2, 3.1 | 18, 13, 24 | 51, 40, 69 | 335, 124, 438 | 23, 17, 15 |

Writers hardly feel the audits now, and audits take three times as long, since they keep to the rhythm that spares commits. Old versions are pinned no longer than before. We measured that age, and not a hot row's rate.
The cluster's very first run, which was shared and cold, had a p99 of 470 ms for updates and 2,550 for audits. It had no control.

With two routers and 512 clients that only audit, the rate rose from 1,161 a second (558-1,316) to 2,398 (2,184-2,651). One PostgreSQL did 4,300-4,600, but so many clients overload it on four cores.

## Slow machines

On 48 virtual machines, some of which lost half of their CPU, three cuts in four failed after 300 ms, and the gates were shut for about 60% of the time. Three changes followed. **None has been measured there.**

- A router takes its own cut only if no coordinator can try. It used to after 1.5 s, so a slow cut became eleven.
- A coordinator rests for up to 2 s, so that cuts take a sixth of the time however slow they are. Failed ones count.
- It closes the gates all at once if that would have saved the last cut 20 ms. That can deadlock with a router's cut until a lock times out, which is why it is not the rule.

## What stands in the way

- Routers still take their own cuts for joins in a transaction, for `SERIALIZABLE`, and for reads and writes of several rows. Those snapshots cannot be imported, and their rests are only aligned.
- A cut of all stores waits for the slowest. Leaving one out would fail the transactions that come to need it.
- Lone joins go through the coordinator too from five routers on. [That was once slower](cut.md), and has not been timed again.

## Concurrent index builds

`CREATE INDEX CONCURRENTLY` and `REINDEX CONCURRENTLY` leave out the rows that only older snapshots show, and so wait for whoever has one. They list those once.
A reader that imports afterwards is [on no list](bugs/repeatable-read-loses-rows-after-a-concurrent-index.md), and the exporter ends when it has. The design above took a snapshot for a thing that can be handed on freely, and it is not.

| Way out | Verdict |
| --- | --- |
| Take the shortcut out | Right, and 400 lines less. But the gates' share of the time grows with the routers again, and joins import too. |
| Import everywhere at once | It only narrows the window. |
| The exporter stays while a build waits, until its readers end | Wrong if it is lost meanwhile. A reader's DDL would also deadlock with it, unseen. |
| A router's build announces itself, and no cut is shared meanwhile | It misses a direct `REINDEX`, for which PostgreSQL 15 and 16 have no event trigger. |
| A reader that finds a build waiting locks `pg_index`, to hold it up | It fails nobody, and holds up every other index for as long as a report runs. |
| **The reader confirms its import** | It fails only if a build has begun that wait since the export, or the exporter has gone. |

None but the last was built. `pg_stat_get_progress_info` shows a builder's phase outside any snapshot. One that was waiting before the export has the older snapshot, so the exporter notes those, and an hour's wait fails nobody.
The exporter takes a transaction id only to be asked after: the server clears that together with its `xmin`, before any waiter wakes, while its snapshot's file and its locks last a moment longer. `models/index_build.pml` needs each of the three steps.

**Left:** a superuser who turns `track_activities` off hides the builder.
