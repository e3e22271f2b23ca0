# Tests that could fail by chance

CI tries no test twice, so one race in 1,870 tests fails a run.

## A vote before a clone

`stores/node-with-a-tablespace-is-never-cloned` waited until all nodes had a vote, read the status again, and found the standby cloning.
A lock on `pg_db_role_setting` in the primary delays the standby's login, and forces this: the status shows `joining` with a vote, and then the clone takes the vote.

The vote is right. The node was stopped on purpose, and [its farewell](failover.md#a-restart-on-purpose-with-one-node-down) proves that its disk has all that it ever acknowledged.
It is then only a standby that lags, and votes for the furthest log. It gives the vote up before it discards anything, and `status --check-members` fails meanwhile.

The script now needs the clone in the log, then a standby with a vote, and then all the rows there. It passes under the same lock. The old one could pass with no clone at all.

## Its relatives

A model read about 350 scripts that stop, kill, pause or sleep, most in abridged form, with the newest Go tests and each `time.Sleep` of the others.

| Race | Where | Change | Seen to fail |
| --- | --- | --- | --- |
| `dev start` took a process that had just been killed for a running one. | Any script that kills and starts at once | It waits for that process's end. | Yes, in a new test |
| A stopping node falls silent before it ends, and a start in between does nothing. | `stores/primarys-restart-empties-unlogged-tables` | It waits for the end. | No |
| A member that missed the 2 s of `status` left a script without a primary, or made its kill do nothing. | `rig.py` | A look-up waits for a primary, and takes a process's id from its file. | [Earlier](unexplained.md), on a starved host |
| A crash point's file is empty for a moment, and that meant "kill". | Scripts that write "pause" or "wait" | An empty file arms nothing. | No |
| The crowd's clients might log in too far apart to meet. | `hot/crowd.py` | All log in first. | No |
| Any backend's wait for a lock could stand in for a client's. | `TestTheSmallestCrowdOfLoneUpdatesMakesATableHot` | It counts only waits on its table. | Once in 93 runs earlier, but 127 more passed unchanged, so the cause is a guess |
| A sleep stood for a condition. | `record/deferred-check-passes-no-barrier`, `clients/regrouped-table-is-published-twice` | Each waits for it. | No |

Many scripts still sleep 0.3-3 s for another client to get somewhere. Most would test less after a stall, and some would fail.
Five that are not marked as judging time have a limit of 2 or 5 s: `hot/guest-in-doubt-stops-sales-in-unrelated-stores`, `hot/paused-router-blocks-hot-row`,
`core/join-fails-beside-long-procedure`, `sql/joins-sleeper-takes-another-sessions-connection` and `sale/writes-wait-for-a-slow-catalog`.
They were left, since the tests that have cores to themselves already take most of a run.

## What an outside study changed

It traced the six tests that had failed in CI, whose logs were gone, so each cause is inferred. A second model accepted only parts of its patches.

| What | Change |
| --- | --- |
| `TestMovesBetweenMajorVersions` fell 10 s behind. New times had taken it from eight cores to four. | It has eight whatever its times say. `note_altered` is no longer compiled under the table's lock. Four slow cores are an expected failure. |
| `TestAnyTableArrivesByteForByteWhenConfined` waited for an idle copy. | [A bug of the product](bugs/copy-rests-nine-times-as-long-as-it-was-held-up.md) |
| The look for a primary, above, waited 30 s, and so would have passed an outage unseen. | It looks again for 6 s, and only while a node does not answer. A fault that meets no process raises. |
| 89 scripts never confirmed that their table had become hot. | `heat` does, by the router's counters. All 146 that ran then passed, so none had been testing nothing on that run. |
| Nine scripts judged time on shared cores. | They are marked. |
| Three tests took half of their limit. | They are seven, with the same seeds. |
| A failure's reason stood before the line that reports quote from. | It follows that line, with the members' logs, and its cores' idle and stolen shares. |
| A stalled disk failed commands. | [A bug of the product](bugs/stalled-disk-is-taken-for-lost-control-members.md) |
| A stalled disk failed logins with "this router is cut off". | **Not reproduced.** With the data and the logs frozen for 3, 15 and 30 s, logins waited, and after 15 s got "has no primary". It takes servers that accept a connection and do not answer, which a router cannot tell from a proxy that passes nothing on. A supervisor could say which. |

`TestGuestLeavesAtItsDecisionAndStillShowsFirst` hung on busy cores, since its trap can catch the order's commit in place of the guest's. That happened in one of eight more runs. It now sets the race up again.

Each full run since was from a fresh clone.

| Commit | Minutes | Failed, of about 2,100 | Causes |
| --- | --- | --- | --- |
| 5c52aa01 | 31, partly beside other work | 4 | A write that had lost its cut got `40001` at once (inferred). An upgrade left a trigger's old condition, and [a control member was not ready](bugs/control-member-is-not-ready-beside-one-that-has-just-joined.md). [A slow store stalled](bugs/slow-store-stalls-at-a-segments-end.md). The README lacked new finds. |
| 827ccf7d | 29 | 1 | [A woken router took stores for down](bugs/woken-router-takes-stores-for-down.md). |
| 523df884 | 27 | 0 | |
| 523df884, on the machine that decides | 28 | 1 | [amcheck's false alarm](#padded-keys) |
| 70b79d76 | 33, beside other work | 2 | The recorded traffic lacked a commit's new text, and a unit test's fixture lacked a field. Both failed every time. |
| 11207c06 | 29 | 0 | |

The six tests have not had ten runs each with time withheld, and the single failures in [unexplained](unexplained.md) were not traced further.

## Padded keys

`TestStoresOfDifferentMajorVersions` failed once with amcheck's "heap tuple lacks matching index tuple", after all its rows had compared equal. That table has a text key with `bpchar_ops`, and its writes add a blank to each key.

We first ran those writes in a loop on one plain server, and they passed 40 times. The alarm takes three things: versions of one key that share an index entry, free room between them, and a new version there whose blanks differ.
PostgreSQL then adds it to that entry, under the old spelling, while amcheck compares bytes. A vacuum at the right moment supplies the room. `experiments/limits/padded_keys_fail_amcheck.py` forces it on 15 and 18 with no cleave, and it passes with `deduplicate_items = off`.

Both tests with such a key now give its index that option, and check rows and indexes as before. A second reader reproduced the alarm. That it was this run's cause is inferred from the message and the table, since its data is gone.
By reading, `cleave verify` can report such an index of an application too, and `--repair` then builds it again.

## Repeated runs

The 422 newest tests that judge no time ran once more on four full cores, and about 200 of them again after the changes to lines. One failed: `hot/cancel-is-lost-while-a-checkout-waits-to-begin` had hoped for a wait that those changes made rare. It now forces it.

Earlier, 311 scripts and 13 Go tests ran 595 times in all, two at a time, on twelve cores that other work kept saturated. None failed.
They were the newest tests, and the shorter scripts that sleep, signal or use threads. 170 of the runs were of the smallest crowd.
Most ran once, so this rules out only frequent failures. Only one test that judges time was among them.

## Settled earlier

| What | Cause |
| --- | --- |
| `TestAFlipDuringABackupNeverSpoilsIt` got `57P05`. | Its paused backup lost the lock on DDL, since the flip took over 5 s. It now stops one goroutine, and not the process. |
| `core/work-that-outlasts-a-hand-over` got `40001` in one of 16 runs. | A backend had planned anew, and was rightly refused. With its cases started together that happened in 2 of 13 runs of twelve copies, and one at a time in none of 24. |
| `TestDrawsAreReplicatedAndDefaultsStopNothing` found no backend waiting for its standbys. | The lease had lapsed, and the draw was rightly refused. A delay of 1.5 s forces it. It now sets the fault up again until it has seen the draw wait. |
| A backend that ignores `SIGTERM` holds up a stopping primary with unlogged tables. | That is [their price](unlogged.md), as in one PostgreSQL's clean shutdown. `TestUnloggedRowsSurviveASlowShutdown` pauses one for 35 s. |
| A stopping primary that won its own election left without handing those tables over. | It now [serves again and retries](unlogged.md), as `TestUnloggedRowsOutliveTheirPrimary` checks. |

## While the host withheld half of the cores' time

`TestEveryHopHasTheRoundTripThroughRestarts`, `flip-gives-up-beside-lasting-overload` and `flip-gives-up-beside-a-queue-for-a-row` judge time. Each failed in two runs at b31c8bd1, when 53-58% was withheld.
They passed once that had ended, with no change. Earlier in the first run, beside two other clusters, `backup-silently-lacks-keys` got a `status` that listed no group, and crashed. Its wait now goes on through such a one.
Twelve other places in the scripts take the first group of a `status` in the same way.
