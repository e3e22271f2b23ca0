# What each pass of outside tests found

Every test was run by a model that had written none of the code, for up to an hour. Each find has a script in `test/finds` and an entry in `bugs`.
The severities are the testers' own: A loses or changes confirmed data; B is an orphan, a torn read or a backup that does not restore; C is a hole in access;
D stops the sale; E is another wrong answer; F another guard; G a crash, hang or stall; H another broken promise.

| Pass | Code | Parts | A | B | C | D | E | F | G | H | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4c74281 | Ten | 33 | 22 | 16 | 6 | 49 | 8 | 20 | 31 | 185 |
| 2 | 4c74281 | The core, drivers, and the operator's tools | 12 | 10 | 2 | 0 | 8 | 0 | 3 | 12 | 47 |
| 3 | 7fbbefd | The fixes, in two groups | 0 | 0 | 0 | 0 | 3 | 0 | 0 | 9 | 12 |
| 4 | 13d586a | The core under faults, clients and SQL, and the operator's tools | 9 | 12 | 1 | 2 | 15 | 0 | 0 | 3 | 42 |
| 5 | d485840 to 3972a9a | The fixes, in two groups | 1 | 3 | 1 | 0 | 1 | 0 | 2 | 3 | 11 |
| 6 | 5f4c1fc | The core under faults, clients and SQL, and the operator's tools | 7 | 7 | 4 | 2 | 7 | 0 | 0 | 4 | 31 |
| 7 | 1a51c3c to 0d260a6 | The fixes, in two groups | 1 | 1 | 0 | 2 | 5 | 1 | 5 | 3 | 18 |
| 8 | 20b8578 | The core under faults, clients and SQL, and the operator's tools | 10 | 3 | 1 | 4 | 3 | 0 | 2 | 4 | 27 |
| 9 | 36f30df | The fixes, in two groups | 0 | 0 | 0 | 1 | 0 | 0 | 0 | 2 | 3 |

Pass 2 tried the ground that pass 1 had left. Pass 3 had half an hour on an overloaded machine, and tried no fault, no upgrade and none of the fixes of nodes. Ten of its finds were caused by the fixes.

Pass 4 found its bugs by reading, by comparing with one PostgreSQL, and with random DDL. Its fault runs found nothing:

| Load | Faults | Result |
| --- | --- | --- |
| 233,500 recorded operations on PostgreSQL 15, 18 and both, in eight runs. One had five nodes, one a sale with eight kinds of checkout, and two wall clocks that jump and drift. | 615: kills, pauses, partitions, blackouts of a store, 27 empty disks and one old one, with 187 flips and 32 regroupings. No power loss. | No write was lost and no answer was wrong. The checker caught planted faults. Stalls were not judged, because the cores were saturated. |
| 11,595 acknowledged writes to external stores, during moves and backups | About 55 of their own failovers, crashes and cuts | None was lost. |
| 1,478 of Django 5.2's query tests on a split cluster, and 447 of its schema tests during a reversible move | None | One bug, and documented refusals |

Pass 5 had half an hour, on PostgreSQL 15 only. Eight of its finds were caused by the fixes, in whole or in part. It also read the tests that the fixes had changed, and found five weakened,
which were then restored, and one slightly weaker, which stays: see [K25](bugs/late-need-of-the-first-stores-time-gets-40001.md). A second reading found three more, which were restored too. It accepted that `shop chaos` now sends clients back to their own router after each round,
since a muted router that had them all left none to judge. The pass did not try the fixes of access to external stores, the wait of schema changes for deferring orders, or whatever came after 3972a9a.

Pass 6 found its bugs by reading, and by comparing with one PostgreSQL. Its cores were saturated, so it judged no stall. These found nothing:

| Load | Faults |
| --- | --- |
| 103,155 recorded operations on PostgreSQL 15 and 18, in five runs. Three had all thirteen checkouts. The checker caught planted faults. | 371, with 49 power losses, 16 empty disks and 11 old ones, and 117 flips and reversals |
| 6,129 orders from SQLAlchemy, ActiveRecord and node-postgres, on 18 | 11 flips and reversals, each with a primary or a router killed or paused |
| 17 files of PostgreSQL's regression SQL in mid-move on 18, and 4 on a split 15, without their catalog queries. Four files were cut at 100 s. | None |
| 5,619 orders through upgrades from each earlier format | A store down, and then killed in mid-upgrade |
| A copy of 250,000 rows from 15 to 18, and four backups of it | 28 cuts, freezes and crashes |
| The removal SQL, growing a store and replacing a node, two live alerts, and the dashboard with odd names | None |

Pass 7 had half an hour. Fifteen of its finds were caused by the fixes. Three fault runs, of 94,983 operations and 63 flips on stores of both versions, found nothing.
It only read the fixes of `pg_upgrade`, wrapped transaction ids, `LISTEN` and a killed postmaster. It did not try those of a slow `BEGIN`, a late `DO` block, a router that is cut off, joins or an empty first store,
nor what came after 0d260a6.

After the fix of [frozen rows](bugs/frozen-rows-are-taken-for-new-ones.md), the tests of routers, moves, keys, commits and hot rows, and six folders of `test/finds`, ran once on stores whose `initdb` had been
followed by `pg_resetwal`. Half of those began at id 2.5 billion of a later epoch, and half just before the ids wrap. One script's own check failed, and nothing else.
At 0596af5, all untimed scripts of `test/finds` passed on PostgreSQL 18, but for one that needs PostGIS, which that build lacked.

Pass 8 ran on saturated cores, mostly on PostgreSQL 15, and judged no stall. Five of its finds had one cause, a function's body that could not be parsed. A find with two severities counts under the first.

| Load | Faults | Result |
| --- | --- | --- |
| 38,284 recorded operations in five runs. The checker caught 16 of 16 planted faults. | 178, with cuts between clients and routers, absent coordinators and stores that start empty, and 60 flips | [One find](bugs/batch-gets-40001-from-first-store-that-starts-empty.md). Six `26000` after a failed pipeline were put down to the driver, by reading it. |
| 8,405 statements from 14 files of the regression SQL on three stores, without those that were refused, and 1,498 of its queries inside a join | None | No wrong row in a user's table |
| 3,778 transactions and 67 backups, beside DDL | 42 moves, 34 flips, 6 switchovers and 70 killed commands | Nothing was lost, and each backup restored. |

Pass 9 had under 20 minutes, on PostgreSQL 15. All three of its finds were caused by the fixes. Its fault run, of 11,747 operations, 40 faults and 75 flips, found no wrong data, and two stalls of 2.1 and 2.5 s on cores that were 98% busy.
It did not try the fixes of keys, the shedding of overload, pinning for functions in C, or a store that was never used. Nobody has tried what came after 36f30df.

Pass 10 tried ba62834, and its 30 scripts are in `test/finds`, but for three that are still to be fixed: a slow disk, `reverse` after DDL, and an estimate of `cleave check`.
Pass 11 tried those fixes for about 20 minutes, on saturated cores and mostly on PostgreSQL 15. Each area's tester was the model that had written another area. It made no fault run.

| Fixes of | Finds | Wrong answers | Still open |
| --- | --- | --- | --- |
| Signals and unlogged tables | 0 | 0 | 0 |
| Hand-overs | 1 | 1 | 0 |
| The clock and pooled connections | 3 | 3 | 0 |
| The protocol and keywords | 5 | 1 | 2 |
| Hot rows | 7 | 4 | 3 |
| Keys, joins and migrations | 7 | 6 | 0 |
| Placeholders and `xmin` | 11 | 7 | 5 |

The worst was caused by a fix: a counter of direct inserts drew from a sequence, which changed `lastval()`. The repairs after that pass were only tried again by their finders.

Pass 12 tried 43e2907f, and left 107 scripts: 35 losses, holes or outages, 42 wrong answers and 30 others. All are in `test/finds`.
Pass 13 tried d280fe04 for about 50 minutes, and pass 14 the fixes of both, for about half an hour each. Their cores were saturated, so neither judged a stall.

| Pass | Part | Losses, holes and outages | Wrong answers | Others | Caused by a fix |
| --- | --- | --- | --- | --- | --- |
| 13 | The core, with a record | 8 | 6 | 2 | |
| 13 | Clients and feeds | 6 | 0 | 4 | |
| 13 | The operator's tools | 5 | 2 | 2 | |
| 14 | Moves | 2 | 1 | 1 | 1, perhaps 2 |
| 14 | Recovery and rights | 3 | 5 | 0 | 5 |
| 14 | Hot rows | 1 | 7 | 1 | 1 |
| 14 | SQL and time | 1 | 3 | 5 | 8 |
| 14 | Feeds, standbys and nodes | 6 | 1 | 0 | 2 likely, and 2 are gaps in one |
| 15 | The core, with a record | 3 | 6 | 1 | |
| 15 | Clients and feeds | 7 | 4 | 10 | 1 |
| 15 | The operator's tools | 7 | 2 | 12 | |
| 16 | Commits and hot rows | 1 | 0 | 5 | 4 |
| 16 | SQL and sessions | 1 | 3 | 6 | 7 |
| 16 | Feeds, nodes and moves | 0 | 0 | 4 | 2 |
| 17 | The core, with a record | 1 | 6 | 0 | 1 |
| 17 | Clients and feeds | 2 | 7 | 5 | 0 |
| 17 | The operator's tools | 7 | 4 | 5 | 2 |
| 18 | Backups, roles and moves | 11 | 2 | 1 | 10 |
| 18 | SQL and sessions | 0 | 2 | 5 | 3, and a part of one |
| 18 | Commits and hot rows | 1 | 1 | 7 | 8 |

The records of pass 13 had 102 faults and 81 flips, and lost no acknowledged write. One run broke the checker's rule on a ledger's order, perhaps for equal times in the checker; that is not traced.
In pass 14, 42 flips beside migrations and nine killed primaries lost no row, and 65,000 orders under 26 faults lost nothing.
It did not try the fixes of barriers under concurrency, of unlogged tables or of slow disks, and ran mostly on PostgreSQL 15.

Pass 15 tried 04ecc954 for an hour, and pass 16 its fixes, with about 25 minutes of runs and as many of reading. Neither could judge a stall, and pass 15 mostly did not ask whether an earlier fix had caused a find.
Its record had 240,511 requests, 222 faults and 170 flips and reversals, and broke no rule on data or answers. The checker was an earlier tester's, caught five planted faults, and leaves out recovery, upgrades and access.
On its saturated cores writes often stalled for over 2 s, once for 34 s, and four heals took over a minute. Nobody from outside has tried the repairs after 7a7672bb, beyond running their scripts again.

Pass 17 tried 0af667eb for 50 minutes, and pass 18 its fixes, for about 35. Two or three of the latter's finds are counted twice. Neither could judge a stall.
The record of pass 17 had about 114,000 operations, 100 faults and 89 flips and reversals, a part of it on PostgreSQL 18. It broke no rule on data or answers, and six restored points were each one moment. Its checker caught 14 planted faults.
On its saturated cores writes stalled for up to 18 s. In another run a listener that was cut off three times missed 22 notifications, [as one does while it connects again](bugs/listener-hears-past-a-gap.md). The repairs that followed pass 18 have had no new tester.

Pass 19 read most of the last fixes before 19077eef, and tried them and the next day's for an hour, on PostgreSQL 15 and saturated cores. It found no lost data.
It found [a panic](bugs/refused-key-behind-a-before-trigger-ends-the-session.md), which a fix had caused, and [a cancel that came as `40001`](bugs/cancel-while-a-store-is-readied.md). It traced [the savepoint that a cancel lost](bugs/cancel-beside-ddl-loses-a-savepoint.md).

| What it tried | Result |
| --- | --- |
| [A holder's skipped barriers](locking-checkouts.md), in 42 more cases while a commit is seen only in its decider: operators, casts, domains and defaults that read, weaker locks, aliases and joins of its own rows | All as on one PostgreSQL |
| [Guests](own-tickets.md) beside batches and tickets, in five runs: 48,000 orders, over 5,000 guests, and 55 pauses, kills, flips and migrations. Each guest compared its row with the orders and their ids. | Nothing acknowledged was lost, and no audit failed. One guest counted 23 orders too many; see below. |
| 512 `REPEATABLE READ` audits, beside killed and paused coordinators and routers | Each was one moment. |
| About 5,000 cancels of ten kinds of statement, beside migrations | No failed write was applied, and no acknowledged one lost. |
| 156 pipelines of parents and children with a refusal, and six changes of a key beside a new child | All as on one PostgreSQL |
| 1,600 generated writes with failing rows and triggers across stores, and 15 definers' functions | The panic, and the differences below |

These are left, and have no script:

- A router was paused in the run with that count, and a guest's backend was ended. Whether it was that guest was not recorded. Forcing it gave such a count in one of four tries:
  a query in another store is answered before the router learns that the lock is gone. The next statement gets `40001`, so nothing is committed.
- A write that fails can lack its `AFTER` triggers' notices, or have those of rows that PostgreSQL would not have reached: 35 of the 1,600. In two, with two keys violated, `23503` named a partitioned table in place of its partition.
  One `MERGE` gave another row's error. Its join may have had another order, and with nested loops alone none did.
- A procedure that commits a dynamic `LOCK` gets `0A000` if an unused argument names another store's table. Two other needless refusals were fixed.
  That fix let `LOCK a, ONLY b` and `LOCK a *` take the placeholder again, which is mended. A comment inside the `LOCK` still would, by reading.
- By reading, a checkout's second at [the entrance](lines.md) can be followed by a flip's stall and the wait for its row. That leaves P5 a second for both, and too little for a failover.
  It needs holders that are far behind. It was not timed.

**Every pass found new bugs, so more are to be expected.** No record of 500 faults has been made after the last fix. Nobody has tried monotonic clocks that drift.

## The tests of d156896f, and of its fixes

Outside tests of d156896f left 104 scripts. Seven already passed on the work that followed it. Three testers then had 35-55 minutes on that work, and three more had 30 on the fixes. All were models.

| Part | Losses and holes | Wrong answers | Hangs and outages | Other | Not in the code before |
| --- | --- | --- | --- | --- | --- |
| The core | 0 | 2 | 2 | 0 | 3 |
| Clients | 0 | 0 | 2 | 4 | 0 |
| The operator's tools | 2 | 0 | 5 | 1 | 7 |
| The fixes to moves and backups | 3 | 0 | 2 | 1 | 5 |
| The fixes to spanning code and access | 5 | 2 | 2 | 2 | 6 |
| The fixes to failover, feeds and order | 1 | 1 | 2 | 3 | 5 |

So the fixes caused 16 of the second three's 24 finds, and no part had run dry. The repairs of those 24 have had no tester.

A record of 222 faults, 102 flips and 321,000 operations, on PostgreSQL 15 and 18, broke none of P1-P4, P6 and P7 for routed clients. Its checker caught seven planted faults. It came before most of the fixes, and two later ones had only 19 faults.
Their cores were saturated, so they say little of P5. These were seen once, and have no script:

- A transaction lost a row lock with its connection, and read another store's later writes before it got `40001`.
- In mid-upgrade, two orders on an old router took 68 s. Two flips did not end in 120 s under overlapping faults.
- On four cores, checkouts stood still for 2,987 ms after a router's pause, and for 1,452 with the code from before the fixes. Each ran once.
- By reading: a timeout during a slot read's second wait may consume its changes. `create_slot = false` inside a function drops a carried position. A repeated restore may refuse an external store.

**What the fixes cost.** The sale day ran through `--pool` on 32 cores of an AMD EPYC, alternated with d156896f. No run failed a transaction. These are the orders' p99, in ms.

| Day | d156896f | In turn with it |
| --- | --- | --- |
| 2,500 a second | 254, 478, 109 | adb145dd, with most of the fixes: 157, 131, 93 |
| The same | 201, 311, 106 | 827ccf7d, with all: 100, 88, 120 |
| 300 a second, half of which lock | 280, 652, 240 | 827ccf7d: 129, 170, 113 |

The host withheld the most from d156896f's second run each time. The later code also has the shorter stays of holders, so this shows only that the fixes have not eaten that gain. Ordinary transactions, joins and an unsplit store were not timed.

A last reading found that [a write which has lost its cut](order-of-commits.md#lone-writes-and-lists-of-keys) started over even if it had called `setval`. It now gets `40001`: `TestWriteThatLosesItsCutSetsItsSequenceOnce` ends its gate's backend, and fails three runs of three without the fix.
It also found the tests of [a slow store](bugs/slow-store-stalls-at-a-segments-end.md) less strict: no script now fails for a needless failover at a segment's end.

## The tests of 523df884, and of the fixes at the limits

Three testers had about 50 minutes on 523df884, and three more about 20 on the fixes that followed. All were models.

| Part | Lost data | Wrong answers and holes | Errors, waits and outages | Caused by these fixes |
| --- | --- | --- | --- | --- |
| The core | 2 | 3 | 2 | 1 |
| Clients | 0 | 6 | 5 | 0 |
| The operator's tools | 0 | 2 | 4 | 0 |
| The fixes to lines and the keeper | 0 | 0 | 4 | 2 |
| The fixes to the router | 0 | 3 | 4 | 5 |
| The fixes to moves and nodes | 0 | 0 | 3 | 3 |

Both losses came of one bad sector in a node's log, which nobody had tried. No part had run dry, and the repairs of the last fourteen have had no tester.

Five records of 89 faults, on PostgreSQL 15 to 18 and with five nodes and `--evict`, showed no new loss or wrong answer. Only one had some of these fixes. A later one of 33 faults, mostly of coordinators, kept all its rules.
Its eight `40001` outside any fault, and three of its four stalls of over 2 s, are not traced. No record judged time, since its cores were full. External stores kept 19,000 orders through about 75 failovers, restarts and crashes.
The archive was not tried on 18, nor monotonic clocks that drift.

**Tests that are less strict,** by the second three's reading. Each demanded a refusal that [no longer exists](lines.md).

| Test | Before | Now |
| --- | --- | --- |
| `sale/flip-gives-up-beside-overloaded-row`, and `-lasting-overload` | No statement over 2 s, and orders may be refused | None is refused, and none waits 2 s longer than the row's line, which takes 2.3 s |
| `sale/first-holders-wait-while-clients-prepare` | Placed or refused within 2 s, and expected to fail | Every order is placed. They are no quicker, which the README says. |
| `sale/steep-overload-is-refused-late`, and the pool's test of shedding | A refusal comes in time. | None comes. The bystanders' limits are the same. |

**Leads with no script**

- After 20 restarts, seeding stops giving way, and a migration waited over 20 s. `DETACH` and `ATTACH PARTITION` in one message at `SERIALIZABLE` once got `XX000`.
- On 18, a table whose only column is virtual undoes its move. From 15 to 18, a generated `to_tsvector` stops a move until `verify --repair`, as the stemmers differ.
- A spanning function's argument `ARRAY[0.1, 0::float4]` for `float8[]` gave another value. An update by a subquery beside a spanning `BEFORE` trigger gets `40001` half the time among six clients.
- A flip did not pass in 40 s beside lockers that name their row by an unindexed column, or think 0.5 s before their lock. In the second case all checkouts waited meanwhile. Each ran once, on full cores.
- By reading: a router that has gone through the second coordinator never goes back to the first directly. A ticket whose pool is held by waiters on PostgreSQL's locks can stall its row for 10 s.
- `operator/confirmed-point-is-unreadable-if-its-stanza-is-encrypted` once got no point on 16.
