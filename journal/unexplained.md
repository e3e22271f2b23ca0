# What failed once, and what has not been tried

These rows of the list of known bugs are neither fixed nor disproved.

| Row | What | What has been done |
| --- | --- | --- |
| K74-K76 | `TestDemo`, `TestMovesBetweenMajorVersions` and `TestExternalStoresUnderAFlashSale` failed in one run. | That run left no cause. Each has since passed twenty times in a row, on eight cores of a busy machine with the data in memory, most beside other clusters. Before that, on a shared disk and mostly with three clusters on those cores, they failed 1 of 4, 2 of 3 and 3 of 3 runs. Each of those six was a backlog: 16 clients, whose orders took 100-400 ms, fell up to 10 s behind. One cluster of the last test takes 3.5 cores. |
| K53-K55, K57-K59 | Stalls at full load, on busy machines and at scale | `shop chaos --sale` judges them. In one run of 50 faults at 2,000 orders/s (seed 1, disks in memory), the four power losses stalled for up to 2.01 s, and 751 checkouts took over 2 s. [One cause is fixed](bugs/failover-of-parents-store-unbatches-orders.md), and the same run then held P5, at 760f2bc. No other seed or higher rate has been run. |
| New | In that run at 760f2bc, 5% of checkouts failed: 26,168 operations found no free connection in the load generator, and 8,766 got `40001`. | No bug was found. The generator has 432 connections for checkouts, of which about 240 are always busy, and drops what has waited 0.25 s. The 36 stalls of primaries, routers and coordinators add up to about 25 s, so they alone would drop about that many. About 1,170 of the `40001` are the probe that deletes a customer under its order. The rest are about 210 for each of those faults, which is the orders then under way. Both sums are estimates, since that run's record is gone. In two runs of 18 faults, at 60 and 300 orders/s, every checkout's `40001` came within 2.5 s of the loss of a router or a primary, and none at any other time. Those ran on six saturated cores, so they could not tell when arrivals are dropped. Both broke P5, with stalls of up to 2.7 s, and so did ac3e7d6 on the same cores, with 2.3 s. |
| New | `TestDemo` had a stall of 2.4 s in a reversal, and a flip under faults took over 90 s. | Both were on saturated cores. The stall is not traced. The flip has [a likely cause](bugs/flip-never-ends-beside-steady-ddl.md). |
| New | Under clocks that libfaketime made jump, a lock wait lasted 15 s, and a backup hung beside DDL for 3 minutes. One move under faults took over a minute. | libfaketime makes PostgreSQL's timers late: on one plain server whose clock was 15 s ahead, a `lock_timeout` of 1 s took 16.0 s. It shows the true time to a signal handler that runs in `epoll_wait`. That would explain the waits, though their logs are gone. A deadlock of a backup and a migration has been fixed since. |
| K26, K37, K38, K40, K73, K78, K83 | Suspected bugs of hot rows | [Faults were aimed at most](bugs/suspected-of-hot-rows.md), at low rates, and showed none. |
| K8 | Five nodes, other versions, torn blocks, two lost disks | Outside tests made short fault runs with five nodes and with PostgreSQL 16 and 17, at 4c74281, and found nothing. |
| New | `TestRouterIsReadyForAFailoverAndCostsNothingWhenIdle` once hung after its failover, on an overloaded machine. | The logs show a failover of 0.8 s and no error, and 19 more runs passed. It may have been waiting for the use of a connection that was still being warmed when its one client opened another. |
| New | After a whole store lost power, checkouts once waited 10.6 s, although it had a primary after 4.5 s. | Not reproduced. That is the time for which a router kept a silent store's connections, which [is now 1.3 s](bugs/router-cut-off-from-one-store-keeps-its-locks.md) if no node answers. |
| New | A cut that healed just as the election began gave a stall of 2.01 s, in a flip on a saturated machine. | Read, and not changed. The log that then arrives may renew a lease, so the wait for leases must start again. |
| New | `TestPowerLoss` stalled for 2,063 ms after a primary's power loss, in one of four runs on eight cores, five of them busy. | Not traced, and its logs were not kept. It used to have the whole machine, so the busiest tests that judge time now get half of it. That is not shown to be the cause. |
| New | Two orders of 5,086 got `40001` at `COMMIT` during a reversal, and a sale day failed 1-3 of 7,400, both on four saturated cores. | The first was [a probe's bad value](bugs/bad-value-fails-later-orders.md). For the second, a ticket's patience of 1 s is the likely cause. |
| New | The outside audit, with 35 faults and 71 flips on a busy machine, found no anomaly, but three writes took over 2 s in a fault, and one 3.4 s. | Not traced. |
| New | In `sale/update-waits-a-second-for-its-own-lock`, one of 1,555 orders once failed, and another took 0.65 s. | Not traced. Other clusters were using its cores. |
| New | In `TestOverlappingFaults`, a sender that began as its machine was killed outlived it. | The test listed the processes once. It now stops them until the list is whole, and then kills them. Not reproduced, and why that sender missed its postmaster's death is not known. |
| N94 | `TestEveryPairOfOperationsAtOnce` failed once, and its reason was not kept. | Not traced. It passed six times in a row on three saturated cores, and in the whole suite. |
| New | In three minutes of the outside audit at 716f633e, which found no anomaly, three writes took over 2 s in a fault, on a busy machine. | Not traced. Its one `42703` [has been fixed](bugs/pipelined-insert-names-a-dropped-column.md). |
| New | The generated comparison ran 160 new seeds of schemas and 40 of scattered ones, between 910000 and 910199, on PostgreSQL 15 and 18 and three saturated cores. In scattered seed 910041, on 18, one client lost its connection at an `UPDATE`. In 910086, on 15, a table never became hot. | Neither is traced. The first passed when it was run again on a later build; the second was not repeated. Seed 910088 found [a wrong answer](bugs/join-misses-a-domains-unnamed-operator.md). The other differences are the test's own: it does not expect the refusal of an application's `now()` once an earlier seed has split the cluster, and 910143 compares a time inside JSON. 910092 set two stores' sequences in one statement, and no longer does. |
| New | One of 99,669 transactions in [the mix](mixed-traffic.md) was told that its store did not own the group. | A `REPEATABLE READ` query that a flip overtakes on its way gets those words with its `40001`. That was forced; the kind of this one was not recorded. |
| New | In `clients/untried-first-copy-misses-the-flip`, the subscriber once never copied its second table. Its log was not kept. | The test allowed workers for copies just as the new subscription's worker started. [On two ordinary servers](../experiments/limits/starting_worker_misses_a_reload.py), 15 and 18, a worker that is held at its start misses that reload, runs, and copies nothing. The copy is not lost: the next reload starts it. The test now waits for that worker first. Without the log, that this was the cause in that run is inferred. |
| New | In [one fault run](outside-record.md) a carried feed never caught up. Its logs were not kept. | Not reproduced by its seed. Its [likely cause](open-in-moves.md#limits-that-are-no-bugs), a dropped slot that a failover brings back, [happens on PostgreSQL too](../experiments/limits/failover_slots.py). |
| New | While the host took half of the machine's CPU, `TestCallsGetTheirOwnRepliesAndErrors` twice lost its coordinator, `TestCutsOfTwoRoutersUnderLoad` got no cut, and a login of `TestStoresGetTheRecordedTraffic` was refused. `status` showed no primary or no mover in `standby-read-misses-commit-that-was-shown`, `cancel-of-a-join-takes-the-right-to-signal` and `feed-changes-between-check-and-fence`. A switchover was refused in `old-slot-returns-with-a-silent-gap`, and chose another node in `switchover-in-a-backup-confirms-points-without-files`. A store was not yet up in `upgrade-is-refused-for-good-after-pg-upgrade`, a table was not yet hot in `ids-out-of-order-after-direct-lock-of-a-parent`, and `known-k39-first-orders-wait-when-checkout-reads-after-update` waited 12 s. Members did not answer at the end of the upgrade from format 8. `TestDemo` broke P5, and checkouts found no free connection in `TestExternalStoresUnderAFlashSale` and `TestMovesBetweenMajorVersions`. `TestScatteredSchemasGetOnePostgreSQLsAnswers` ran past its 20 minutes. | Each message is that of a time limit, and hundreds of processes were waiting to run. The first ten passed in a later run, and `TestDemo` and `TestMovesBetweenMajorVersions` did by themselves. No cause was proved, and no test was changed. |
| New | `TestAnyTableArrivesByteForByteWhenConfined` failed once in a full run, after 269 s where it takes 119. The failing lines were not kept. | Pausing its processes at random brought out [one cause](bugs/a-seconds-stall-fails-a-step.md), which is fixed. That it was this run's is inferred. Pauses of up to 11 s also used up its minute for a drain. Before that it passed six whole runs, among them ones on starved cores, with every batch made a backlog, and with autovacuum each second. Its light cases passed six more with connections closed after 60 ms. |
| New | With 100 routers and paced logins, 62-76 orders of a sale day failed, where 4 had before. On one cluster `TestTheSmallestCrowdOfLoneUpdatesMakesATableHot` failed once in 93 runs, and `TestPeakDay` broke P5 once on four cores. Chaos runs on saturated cores broke P5 with stalls of 2.0-3.1 s. | Not traced. |
| New | In `moves/nothing-is-lost-at-any-step`, a migration got `08007` once, with "terminating connection due to administrator command". | Its router was paused for a second, past its lease, while `CREATE INDEX CONCURRENTLY` ran. A coordinator then ends a backend that holds others up, and such a statement's outcome is unknown. The script now accepts that for it and for `VACUUM` alone, which change no row. The servers' logs were not kept, so which statement it was is inferred. |
