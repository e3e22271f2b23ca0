# The record of a sale day under faults

A model that wrote none of the product listed the promises, extended `shop chaos --day`, and ran it on 0.6.0. The machine had 32 cores of an AMD EPYC, and the disks were ext4 images in memory.
PostgreSQL 15 had pgBackRest 2.45, and 18 had 2.60.2.

## What was added

The load had blind, locking and reading checkouts, amendments, restocks, migrations, refreshes, a change feed, restore points and rotations of the secret. Now also:

- Every purchase fires a trigger that writes another group. Its table has row security, is published, and is listed in `merge_in_feeds`.
- Four of eleven acts sell by stored code that uses three groups: an `AFTER` trigger, a `BEFORE` trigger, a function, and one call outside any transaction.
- Readers count through a volatile and a stable function. Transfers run beside audits at `REPEATABLE READ`.

The checker had let four things pass: a purchase's id that was shown twice, a purchase that was declined with its bin in stock, a confirmed point that was not listed, and a move that was stuck at the end.

It accepted 70 s of the new load on one PostgreSQL. With a trigger that left out one bill in 50 it failed 8 checks of P3, and with a function that read in the wrong order 43 of P6.

## The first run

At 0441a313 two clusters had six cores each. They shared those with other work, and **they were 94% busy, so P5 is only reported**.

    shop chaos --day --rate 18 --rounds 400 --duration 960s --restores 10 --seed 210 --pairs 0.6

| Seed, `--pairs` | PostgreSQL | Faults | Flips and reversals | Points restored and right | P1-P4, P6, P7 | P5 | Also |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 210, 0.6 | 15 | 123 | 54 | 10, of 62 taken | Held | **Broke, with up to 4.3 s** | **A purchase got `22P02`.** |
| 220, 0.9 | 18 | 149 | 48 | 10, of 60 | Held | **Broke, with 2.2 s** | **A login got `57P03`**, which the harness did not know. |

- **`22P02`** came just after an `ADD COLUMN`. A trigger's copy runs in the store where its transaction has begun, which takes no lock on the trigger's table, and so read the row by its old type.
  [The script](../test/finds/sql/spanning-trigger-reads-its-row-by-an-old-type.py) needs no fault. It also shows worse: if one column is dropped and another added, the trigger silently gets the wrong column's value. [That is fixed](bugs/spanning-trigger-reads-its-row-by-an-old-type.md).
- **`57P03`** is how a router that is cut off refuses logins since this version. The harness now accepts it for a login during a fault, and nowhere else.
- **The stalls** were not traced. Four losses of a primary stopped checkouts for 2.0-2.7 s, and with one router lost, purchases through the other took up to 2.7 s.
  In the 4.3 s, a standby came back with a disk from before a rotation, and refused 105 logins while it caught up. A migration was committing, every core was busy, and the routers could not renew that store's leases.

Three trials of 2-5 minutes came first, on cores that were 88-98% busy. P1-P4, P6 and P7 held. Two broke P5, with 2.4 and 2.9 s, each beside a migration that rewrote a table of the sale.

## The second run

At a60bd251, with that fix, four clusters had eight cores each. Seeds 350, 360 and 370 took over the cores of those that had ended early. Other work ran beside them, and the busy time includes 2-5% that the host withheld.

    shop chaos --day --rate 24 --rounds 400 --duration 690s --restores 10 --seed 340 --pairs 0.9

| Seed, `--pairs` | PostgreSQL | Faults | Flips and reversals | Points restored and right | Busy, mean and p90 | P1-P4, P6, P7 | P5 | Also |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 310, 0.7 | 15 | 23 | 14 | 9 of 9 | 71%, 84% | Held | Held | **A router panicked.** |
| 320, 0.7 | 18 | (59) | (46) | | 74%, 86% | **Not judged** | | **The same**, and the harness would have read the final data through it. |
| 330, 0.9 | 15 | 116 | 85 | 10, of 43 taken | 71%, 88% | Held | **Broke, with 3.4 s** | **A router panicked.** |
| 340, 0.9 | 18 | 145 | 102 | 10, of 48 | 70%, 85% | Held | Held | |
| 350, 0.9 | 15 | 96 | 58 | 6, of 31 | 74%, 97% | Held | Held | |
| 360, 1 | 18 | 92 | 58 | 3, of 32 | 64%, 84% | Held | Held | |
| 370, 1 | 15 | 62 | 23 | 3, of 21 | 81%, 98% | Held | **Broke, with 2.005 s** | |

So 534 faults, 340 flips and reversals, 162,709 operations and 41 restores were judged. Most faults came in pairs, whose stalls P5 does not cover.

| Faults | Count |
| --- | --- |
| `mute`, `deaf`, `isolate`, `partition`, `two-queues` | 53, 49, 47, 42, 6 |
| `restart`, `pause`, `kill`, `kill-supervisor`, `switchover` | 54, 50, 32, 12, 8 |
| `power-loss`, `blackout` | 24, 16 |
| `old-disk`, `empty-disk`, `full-disk`, `slow-disk` | 24, 23, 24, 12 |
| `crash-point`, `crash-in-failover`, `halfway`, `clock-jump` | 21, 9, 8, 20 |

- **The panic.** A router that had been paused or muted had no lease left. A `REPEATABLE READ` transaction then left out every store, and asked for a cut of none. A line from that morning read its first gate. b31c8bd1 fixes it.
- **The 3.4 s**, on cores that were 80-94% busy. A primary was killed during a migration that rewrote the sale's table. Its store was back after 1.4 s, and the eight purchases that had waited ended over the next 0.9 s.
  A second migration, of `bills`, then held the later ones for over a second, and a reversal began. It has no script and no fix.
- **The 2.005 s** was on cores that were 98% busy. Purchases were queueing for one row when a control member was killed in a reversal.
- With no fault, 19 purchases of seed 360 got `40001` within 0.8 s, as "store inventory does not own this table". See below.

## After the last fix

At b31c8bd1 two of the seeds that had panicked ran again for 490 s, beside the whole test suite, so **P5 is only reported**. No router panicked. **Both runs failed**, and the full record has not been repeated.

| Seed, `--pairs` | PostgreSQL | Faults | Flips and reversals | Points restored and right | Busy, mean and p90 | P1-P4, P6, P7 | P5 | Also |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 310, 0.7 | 15 | 91 | 58 | 2, of 32 | 81%, 94% | Held | **Broke, with 2.3 s** | **Three purchases got `0A000`.** |
| 320, 0.7 | 18 | 80 | 46 | 2, of 30 | 87%, 99% | Held | **Broke, with 2.6 s** | **A purchase got `22P02`.** |

Both errors are open, and have no script yet. Neither purchase was applied. Their causes come from the logs and from reading.

- **`0A000`**, and seed 360's `40001`, came 2-3 s before a move reported its start. `hand_triggers` and `skip_triggers` select from `cleave.mould`, and a read guard on that table refused them. `19_spent_guards.sql` leaves spent guards there.
- **`22P02`** was "too few columns", just after an `ADD COLUMN`: a row of the old type was read by the new one. A deferred insert holds no lock that would prevent that. Its commit should get `40001`. In one run of 36 migrations that each dropped a column and added one, beside a hot row, 27 orders got that, and all 1,102 that committed had the right value.
- In both stalls a primary was lost during a migration, as in the 3.4 s. The cores were 79-95% and 100% busy.

A plain statement that carries a composite value to another store may be read by an old type too. That has not been tried.

## Not covered

Upgrades, a store whose every disk is slow, external stores, `SERIALIZABLE`, notifications, torn blocks, two lost disks and drifting clocks. `40001` is accepted at any time. The migrations drop no column.

## An earlier version

At 78d2b25 four clusters ran for about 12 minutes, with `--rate 24 --duration 754s`. Each had eight cores, which were 61-63% busy in the three that ended.

| Seed, `--pairs` | PostgreSQL | Faults | Flips and reversals | P1-P4, P6, P7 | P5 | Also |
| --- | --- | --- | --- | --- | --- | --- |
| 110, 0.4 | 15 | 132 | 198 | Held | **2.7 s** after a primary's clock jumped | **A restore failed.** |
| 120, 0.4 | 18 | | | **Not judged** | | **A carried feed never caught up**, so its group could not flip again, and the run did not end. |
| 130, 0.9 | 15 | 176 | 154 | Held | Held | **A restore failed.** |
| 140, 0.9 | 18 | 170 | 147 | Held | **2.3 s** after a primary's clock jumped | |

So 478 faults were judged, of an intended 500. In both restores a store's recovery ran out of archived log before the point, which was in one case seven minutes later. [That has since been reproduced](bugs/primary-lost-in-a-switch-leaves-a-gap.md). The other failures had not been traced.

Reading found more than the faults did, with no fault at all: [a feed missed batched updates](bugs/feed-misses-batched-updates.md), a carried feed lost generated columns, and a `REFRESH` across stores used its caller's `search_path`. Those are fixed.
