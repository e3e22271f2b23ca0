# Fault runs

## With the stricter harness

Only a commit ends a stall, traps must spring, and every single loss is held to 2 s. Each run had an 8-core virtual machine to
itself, at `--rate 100`. Runs with one seed are on successive builds. The docs give the last of each.

| `shop chaos` | Faults | Cutovers | Worst single fault, ms | What it showed |
| --- | --- | --- | --- | --- |
| `--seed 5 --rounds 40 --targets primary --pairs 0`, without `power-loss` and `blackout` | 40 | 57 | 1,678 | A full disk was the slowest. |
| The same | 40 | 81 | 2,040 | A full disk again, which was not yet held to 2 s. It waited out the second of patience meant for silence. |
| The same, with a full primary replaced at once | 40 | 76 | 1,776 | A clean shutdown's checkpoint took 0.6 s, and the wait for leases starts after it. |
| `--seed 6 --rounds 66 --targets router,coordinator,mover --pairs 0` | 66 | 103 | 858 | |
| The same | 66 | 74 | 896 | |
| `--seed 7 --rounds 44 --targets standby,control --pairs 0`, without `power-loss` and `blackout` | 44 | 90 | 1,656 | A healed standby called itself ready too soon. |
| `--seed 8 --rounds 50 --targets standby --pairs 0 --faults deaf,mute,pause,isolate,kill` | 50 | 62 | 1,670 | |
| The same, with a still stream reported | 50 | 74 | 792 | |
| `--seed 21 --rounds 50 --pairs 0.6` | 75 | 92 | 1,617 | The blackout of a whole store stalled orders for 4.5 s. |

Every promise held in these. Before them, three runs on routers broke P5, and a fourth, with 45 faults and 56 cutovers, confirmed
[the fixes](lost-router.md). The harness files a fault under "owns nothing" by the last status that it read, which can be a flip behind.

## Earlier

Seven runs of [`shop chaos`](../docs/shop.md#the-fault-harness), two at a time, on one 32-core machine with PostgreSQL 15 at a
load average of 15-110. They made 391 faults and 433 flips and reversals, and recorded 1.5 million operations.

| `bin/shop chaos` | Commit | Faults | Cutovers | Orders | P1-P7 |
| --- | --- | --- | --- | --- | --- |
| `--seed 5 --rounds 44 --targets primary` | `6d04640` | 49 | 61 | 27,853 | Held |
| `--seed 21 --rounds 50` | `6d04640` | 64 | 71 | 30,177 | Held |
| `--seed 22 --rounds 56 --rate 600` | `972a587` | 27 | 34 | 42,859 | Held, but the run failed in round 21 |
| The same, with the harness corrected | `972a587` | 72 | 65 | 82,541 | Held |
| `--seed 23 --rounds 60 --rate 400 --targets router,coordinator` | `972a587` | 70 | 70 | 69,897 | Held |
| `--seed 24 --rounds 50 --rate 300` | `972a587` | 62 | 84 | 64,850 | Held |
| `--seed 25 --rounds 36 --rate 600 --targets primary,coordinator --faults crash-point,kill,pause,mute,deaf` | `972a587` | 47 | 48 | 66,382 | Held |

| | P1 | P2 | P3 | P4 | P5 | P6 | P7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Checks, in thousands | 5,150 | 49 | 11,335 | 7,231 | 237 | 2,760 | 1,638 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

- Seed 22 failed because a coordinator died without being struck. Its batches pass the router's crash points, and it ended
  just as a kill was set at one of them. The harness now excuses only a process that a trap has killed. The second run of
  seed 22, and seeds 24 and 25, used an earlier form of that rule, which also excused one that a trap had paused.
- One checkout got `40P01`, though all lock their rows in the same order. See [hot rows](../docs/hot-rows.md#what-a-client-can-notice).
- At `--rate` 400 and 600, 23-44% of checkouts failed, nearly all for want of a free client connection within 250 ms.
- P5 depends on spare processor time. Seed 5 broke it with a slower failover (2.3 s), and with an early form of today's at
  a load average of 190-380 (2.7 s).

### Stalls

The longest time without an answered checkout, in ms. The harness counts "sold out" as an answer, though it writes
nothing. The last column counts only committed orders, from the same records. P5 held by that measure too.

| Fault | Count | Median | Worst | Worst, commits only |
| --- | --- | --- | --- | --- |
| A primary or its supervisor is killed, or it returns with an old or empty disk | 21 | 1,027 | 1,276 | 1,357 |
| A primary is paused, isolated or cut from its standbys | 13 | 1,022 | 1,169 | 1,169 |
| A primary is deaf or mute | 9 | 1,154 | 1,301 | 1,348 |
| A primary's disk is full | 2 | | 836 | 836 |
| Any on a standby | 16 | 125 | 422 | 422 |
| Any on a router | 46 | 273 | 1,877 | 1,877 |
| Any on a coordinator | 57 | 174 | 690 | 744 |
| Any on a mover | 19 | 106 | 652 | 652 |
| Any on a control member | 18 | 162 | 317 | 1,357 |
| Any in a store that owned nothing when it was struck | 39 | 162 | 1,273 | 2,570 |
| A primary is killed, and then its successor is struck | 3 | 2,426 | 2,884 | 2,984 |
| One of two at once | 148 | 406 | 5,379 | 5,457 |

Every stall over 2 s met two faults or more, which P5 does not cover. The closest that it does cover is 1,877 ms, from
one mute router in a cutover. [What a lost router costs](lost-router.md) follows it up.
