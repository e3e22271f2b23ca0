# Were tests weakened, and are the limits real?

A model that wrote none of the changes read commit 0f0947b5 against d280fe04, and two earlier edits against 43e2907f. Nothing was run, except where a row says so.

## Tests that were changed or removed

| Test | Verdict |
| --- | --- |
| `hot/borrower-outlives-the-order-ahead` | **Weakened.** It takes any outcome of the first `COMMIT`, and never proves that the order ahead fails. |
| `TestRushesThroughFaults` (three kinds of four), `faults-while-rows-are-handed-on`, `every-reader-sees-…`, the users of `turns.throng` | **Weakened.** Loads and faults are the same, and two scripts excuse less. But nothing shows any more that the row was hot. The rush also still excuses what a checkout saw before it failed. |
| Two scripts on guesses and licences, `loans.py`, `loan.pml`, the simulation's borrowers | Went with loans. |
| `recall_test`, `block_test`, `reserved_ids_grow_old`, the end of `a_careful_batch_draws_late`, the habit's cap, the simulation's outbox, `TestProgress`'s baskets | Went with allotments, insert triggers and ids drawn ahead. Baskets stay in the tests of safety. |
| `inserts-with-code-…`, `triggers-fire-in-the-batch`, `upserts-and-deletes-…`, `updates-of-a-batch-fire-apart`, `hasObstacle` | Expect less batching, which has left the product. Answers are checked as before. |
| `computed-xmin-escapes-the-scan-check` | As strict. Its one open case has its own script, which is expected to fail. |
| `strategy/statement_test`, `format-7.sql.gz` | Went with a strategy, and with a format that no release has written. Format 7 must be frozen again at its release. |
| `chaos/feed.go` | The judge is the same. The run relied on a direct drop of a slot being durable, which nothing promises. That this caused its hang is unproved, so the hang stays open. |
| `replicate`'s harness and enum cast, the list of public functions, the recorded traffic, the dashboard, the contract's heating, `feed-loses-events-after-reverse` | As strict. |
| `flip.pml`, the day's restores, `access_test`, `traffic_test`, `feed-misses-batched-updates`, `rush-is-told-of-a-sell-out`, `keyword-in-the-first-store-…` | Stricter. All other edits only add cases or change the harness. |
| Earlier: `kill` in `node/group_test.go` | As strict. A process that forks meanwhile no longer outlives its machine. |
| Earlier: `TestRollbackNeverReachesAnOlderSavepointOfTheSameName` | As strict. A bare `NOTIFY` is now held, so `RETURNING` keeps the first store the decider. Run once, the old form stops in its set-up, at `SET LOCAL ROLE`. |

## Limits

| Limit | Verdict |
| --- | --- |
| N12, a direct client's `synchronous_commit` | **Open: breaks P7.** One PostgreSQL loses that client's writes too, but leaves no orphan. Here a child in another store is acknowledged, and a failover loses its parent. Run once: it left an orphan, and the control gave `23503`. |
| N2, a signal in an external store | **Open in part.** The read, and a later transaction's write, are as on one PostgreSQL behind a pooler. But the fix misses rows that a statement fetches, as in `INSERT ... SELECT`. Run once: that was acknowledged with the standby paused. |
| N33, clocks' rates | **Open.** The journal names a fix, untried. It belongs in the README. |
| N24, `NOWAIT` beside a deferred update | **Open.** PostgreSQL gives `55P03`, and not deferring would mend it. |
| N32, direct reads, and `cleave.barrier = off` | **Open,** though chosen by the user. One PostgreSQL never shows half of a commit. The switch could go, and such reads could be refused. |
| N8, a fast-path `setval` | **Open,** as the README says. Its proof compares with a cut-over that has no fence. |
| N47, a restart beside a lost node | **Open, as a wait.** PostgreSQL with `ANY 1` goes on. The proof covers only the store's own nodes, and a witness elsewhere could keep the term. |
| P5 with two nodes lost, or on busy machines | Holds if a store loses its majority. Otherwise **open,** as the README says. |
| N57, handing over unlogged tables | Holds for the shutdown. The copy's time is **open.** |
| N6, feeds | Holds for a failover, unless PostgreSQL 17's slot synchronization is set up. A reader's silence after `--carry-feeds` is **open,** though its events are kept. |
| P7, keys that meet | Unproved. It is a refusal, and never a wrong answer. |
| N1, N36, `pg_write_all_data`; a superuser's tampering | Hold. It takes intent, and those roles can stop or remove writes on one PostgreSQL. |
| N4, unlogged tables | Holds. A crash or a promotion empties them anywhere. |
| N11, most disks lost, or an external store's bad failover | Holds. With no copy left, neither a write nor the lost half of a commit can be had. |
| N19, `xmin` after a flip | Holds. Logical replication and a rewrite change it too. |
| N26, a cancel in the first 10 ms | Holds. That wait comes before the statement runs. |
| N35, cleave's locks; N37, teams with no superuser; N58, the log that gathers | Hold. One PostgreSQL does the same. |

## What followed

The weakened tests were restored. The orphan of N12 and the fetched rows of N2 were fixed. The other open rows are among the README's known issues, but for N24, which the contract for answering early allows.

Another model read the later changes, and found those tests restored. Their counter shows that the row is hot, but not that the queue grants it again after a coordinator's death; only the orders that go on show that.
It accepted that `statements-ahead-of-their-barrier-miss-nothing` no longer demands two shortcuts that have gone. `keyword-in-the-first-store-gets-40001` is expected to fail again, since its fix was undone.
Two scripts of open bugs had been added and taken out again, and are now back.

## Differences in SQL that the manual of 43e2907f excused

These outcomes were written by a model that made some of the fixes. Nobody else has checked them, unless a row above does.

| Difference | Outcome |
| --- | --- |
| `SERIALIZABLE`, one statement's writes, or a trigger's tables in two stores; some cascades | Refused, with nothing applied. [Designs exist](still-refused.md), so no proof is claimed. `cleave check` knows only the traffic that it has seen, and misses some refusals even there. |
| An empty direct `COPY TO`; rows streamed before a refusal; a pooled `pg_backend_pid()` | Fixed: [the first](bugs/direct-copy-of-old-store-is-silently-empty.md), [the second](bugs/long-answer-streams-before-its-refusal.md), and the third pins its connection. |
| A batch's shared `xmin`, also under dynamic SQL | Refused, but for [one open case](bugs/query-from-a-row-keeps-a-shared-xmin.md). |
| `ctid` and `xmin` change at a flip | Stays; see N19 above. A flip waits for a transaction that has read a `ctid`. |
| `CACHE`d values out of order | Stays. On one PostgreSQL they are out of order between sessions. Here they can be within one too, which only a pinned connection would mend. |
| Another violated key is reported | Stays. On one PostgreSQL the order goes by the names of internal triggers, which a dump and restore can change. |
| Views of locks and processes; counters that start anew | Counters also start anew after a promotion or logical replication. **Open** for `pg_locks`, which shows one store. |
| Extra `40001` from the clock, and from cascades | In part. It remains for [sales, rare keywords, other stores and a crowded pool](bugs/keyword-in-the-first-store-gets-40001.md) and [some cascades](bugs/K66.md). |

## From 04ecc954 to dfd1a6b8

Another model read these in the same way. Each rejected claim has been withdrawn, and its bug is listed as open.

### Tests

| Change | Verdict |
| --- | --- |
| Removed "Expected to fail" marks | Stricter. For the two in `sale/`, see N71 below. |
| cut_test, row_test, machine_test, random_test, upgrade_test, hot/amendment-…, moves/fast-path-setval-… | Accepted: they only add cases. |
| replicate/room_test | Accepted: a new signature, the same assertions, one more test. |
| front/plan_test (`NoBarrier`), router/testdata/schema.sql and traffic | Accepted: the switch is gone, and `22P02` is still tested. |
| front/testdata/plans | Accepted: one new step, none lost. |
| fence/direct_test (`listing`, `mark_head`) | Accepted: the list is still exact, and both functions take no argument and pin their path. |
| checkouts/quirks_test, quirks.txt | Accepted: views are compared too. A seed now draws other quirks, since there are more; every old one is kept. |
| access/direct-client-passes-… | Accepted: the old case, a replayed pass and an exact count. |
| access/index-function-… | Accepted: a refusal is the fix, and the check for a leak stays. |
| access/pg-hba-… | Accepted: the old rule is first of twelve, judged by the server's own answer. |
| differ/verify-finds-…, moves/nothing-is-lost-… | Stricter: the excuses are gone, and the limits are the same. |
| teams/publication-of-all-tables-follows | Accepted: it parses the longer line, and runs all of it. |
| test/run/main.go | Accepted: a small machine fails early, and nothing is skipped. |

### Proofs

| Claim | Verdict |
| --- | --- |
| N3, one PostgreSQL does the same | Accepted. |
| N3, "no more is possible" | **Rejected.** It shows only that the writer cannot be held. A router could hold the read's answer until `Primary.Keeps`, as commits now do. That is costly, and not impossible. |
| N6, a reader that adds no slot | Accepted. |
| N6, a failover loses a directly read slot "as on one PostgreSQL" | **Rejected for 17 and later**, where a `failover` slot survives by `sync_replication_slots`. True of 15 and 16. The experiment has no such case. |
| N18 | Accepted, as an argument. |
| N30, and N58's archive half | Accepted. |
| N33 | Accepted for stale reads, against an unfenced promotion. That writes are safe is by reading, and drift is untried. |
| N47 | Accepted only because stores.md promises to survive an old copy of a disk. One PostgreSQL would serve again once the standby is back. |
| N71, with a checkout that locks | **Rejected.** One run each, of unequal work (128 orders against 413), with no script kept. The two unmarked scripts no longer make holders, so no test has that case. It stays open. |

### Second pass, 13:42, at f3bf9fe6

- No further change to a test or script of 04ecc954, and no new proof.
- Run: access/pg-hba-… and access/index-function-… both fail on 04ecc954 for their original reasons. experiments/limits/one_postgres.py passes.

### Third pass, 13:45, at dfd1a6b8. Nothing later was read.

| Change | Verdict |
| --- | --- |
| core/new-triggers-setting-… | Accepted. One case is stricter. The added `SELECT FROM other` is needed: run on plain PostgreSQL 15 with a warm backend, the old steps take no lock either. |
| clients/cancel-is-missed-… | Accepted: the session's own connection no longer sleeps, and the verdict is the same. |
| access/all-data-writer-… | Accepted: `finishes` is new and need only rise. Its `setval` must still be refused. |
| router/testdata/traffic, random_test (a doubled `t.Parallel`), run/times.txt, one more mark removed | Accepted. |

A third model read the changes up to c60b9364. It accepted those to `cancel-is-missed-while-a-join-fetches`, `new-triggers-setting-is-lost-…` and the recorded traffic. It had a deadline and an ordering put back in two new scripts.
It rejected giving `TestPeakDay` six cores by renewing its recorded time alone, and that was undone. A fourth, told of that and given [the trace](bugs/migration-stalls-a-busy-machine.md), accepted eight cores for all such tests.
Its conditions are that the stall stays open, gets an expected failure, and is still run on five cores.

## From 0af667eb to c1ddd442

A model that wrote none of these changes read them. Nothing was run.

### Tests

| Change | Verdict |
| --- | --- |
| `core/crowd-loses-the-first-stores-time`, "other store" | **Weakened** by c1ddd442. It demanded the transaction's `now()`, and now reads none first. The old case has no expected failure. |
| `operator/backup-deadlocks-with-its-own-pg-dump` | **Rejected as a replacement.** The forced race is good, but the old test was not wrong. Only its steady `TRUNCATE`s show a backup that starves. |
| The outside `serializable-that-begins-beside-a-hung-store-fails` and `serializable-with-set-local-…` | **Not adopted.** Both failed at 6205a9b1, and `txn/serializable.go` has not changed since. |
| The outside `moddatetime-differs-after-a-move` | **Lost a case,** the rounding in a later store. The expected failure shows only a flip's. |
| `TestOneNowInEveryStore` | Stricter in its outcome. But its pause grew from 300 ms to 2 s, and a time 1.7 s late passes. |
| `TestAFlipDuringABackupNeverSpoilsIt`, the crash point's `wait` | Accepted. The test was wrong: a paused backup loses its lock after 5 s, by design. The assertions are the same. |
| `backup-holds-up-work-…`, `TestAProcedureFromBeforeTheFence…`, `quirks.txt`, `teams-code-…`, the list of public functions | As strict. Only set-up and names changed. |
| `last-buyer-passes-an-open-order`; the test of guessing in a crowd | Accepted. Two cases moved to an expected failure, and the guess is gone. |
| The outside `dynamic-analyze-…`, `release-misses-…` and `backup-lets-direct-ddl-…`; longer deadlines in five others | Accepted. A refusal is the fix, and those bugs did not end with time. |
| All other edits | As strict, or stricter. |
| `backup-deadlocks-…`, `waiter-that-gives-way-…`, `crowd-loses-…`, `old-push-wakes-…`, `commit-gets-a-statement-timeout` | **Could fail by chance.** In order: a pause of over 5 s loses the lock on DDL; a flip under load can give up; a reserve can be skipped; a push can end within one slice; a cold insert has 2 s. |

### Claims

| Claim | Verdict |
| --- | --- |
| A direct cancel loses a savepoint, "as on one PostgreSQL" | **Rejected.** The script's `SAVEPOINT` was acknowledged, so there `ROLLBACK TO` would work. Only the error's code has changed. |
| N6, a failover loses a directly read slot | **Rejected again** for 17 and later. There is no new proof. |
| The carried feed that never caught up | **Open.** The journal says that its cause is not shown. |
| N73, writers beside an overloaded sale; a copy larger than memory | **Open.** The first only failed to recur, and the second was not run again. |
| P5 with one fault, in mixed traffic and at scale | **Open,** as `guarantees.md` says. |
| An upgrade's cut-off, self-signed `http` certificates, an unreadable `pg_hba.conf`, a restore's room for its log | **Open.** None has a fix or a proof. |
| Cascades' `40001` and `40P01`; a spoiled encrypted segment; keys from a JSON column; flips beside a row's queue or new functions; a procedure's time; `RESET`; `set_config` | **Fixed in part.** The journal or the manual names cases that are left, and the known issues do not. |
| A dynamic `ANALYZE` | **Fixed in part.** One whose text comes from a row still does nothing, silently. |
| N9, an unchecked change | Unproved. Thirteen migrations pass, but the flip still does not wait. It was only suspected. |
| N18, N30, N33, N47, a reader that adds no slot | Accepted, as before. |
| A refreshed subscription; a clock's jump; two faults at once | Accepted. The first gets an error, the second has a cause and a test, and P5 does not cover the third. |
| The other deleted issues | Fixed with a test, or listed again with an expected failure. |

The lost cases became expected failures, and the open claims are among the known issues. Another model read the changes up to 141b103c. It rejected a looser bound in `TestOneNowInEveryStore`, which was put back.
It accepted cores of their own for the test of evictions, and the other changes of set-up, with two doubts that stand. `teams/ddl-with-event-triggers-off-…` now hides its DDL from the new guard, so no case waits for a survey.
And `waiter-that-gives-way-…` no longer runs on saturated cores, where its flip can give up.
A third rejected a form of `TestDrawsAreReplicated…` that took any early refusal. The test now has the form that it asked for.

## From 6b39bc26 to f8a6dde6

A model that wrote none of these changes read them, and tried those to feeds, `COPY`, locking reads and notifications on running clusters.

| Changed test | Verdict |
| --- | --- |
| The generated and differential tests, which turn shortcuts off | **Weakened, and restored.** Two seeds in three no longer ran as users do, nor did three that had been picked for their keys. Those runs are now additional. |
| The two on `moddatetime`'s rounding | Accepted. The fix is a refusal, and they also demand the correct uses. |
| Two direct readers that now pass the login trigger by a setting | As strict. They are still not taken for routed. |
| `TestWhatMakesATableHot` | Accepted. Counting has moved to `contention`, which has its own test. |
| `migrations-keep-a-backlog-from-draining` | Stricter on its cause, which it now forces. But **no test bounds the time** that a large backlog takes beside migrations. |
| `guards-lose-a-table-that-changes-groups`, which forces its flip | Accepted. `check` now sees its dynamic SQL, and its checks are the same. |
| All others | As strict, or stricter. |

| Claim | Verdict |
| --- | --- |
| [Opposite orders](order-of-commits.md), in a block's writes and in volatile functions | Accepted. The designs that were built fail correct transactions, stop other stores, or leave the bug. |
| The same in a write that is a whole transaction, and in a lock on a list of keys | **Only a cost is shown.** Such a write holds no row that a gated commit could wait for, and the list is spared for speed. |
| The order of notifications | Accepted. One queue cannot take a moved table's triggers. |
| A quiet direct commit | Accepted, because one PostgreSQL does the same and nothing was acknowledged. To hold every read would close it, and only its cost speaks against that. |
| Half a commit, past the routers | Accepted. Each fix deadlocks writers or fails correct reads. |
| A slot that is read by SQL | **Open.** To refuse a `failover` slot when it is made would also refuse one that is then streamed through a router, and kept. A support function in PL/pgSQL cannot tell which slot a read names. A domain with a check, as the type of the slot functions' first argument, could; that was not tried. |

Read again by a third: the backlog's script, the restored seeds, and `cleave.used_relations` as a definer are accepted. `TestATeamOwnsItsStore` looked for a statement that a backup's script now builds as it runs, and looks for the view in that script's list instead.
