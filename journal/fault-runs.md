# Fault runs

## The two sale days whose restores had failed (N90)

`shop chaos --day --rate 24 --rounds 400 --duration 754s` ran once more with each seed, on ten cores and PostgreSQL 15. Both builds also logged the queue's stalls.

| Seed, `--pairs` | Near | Faults | Flips and reversals | Points restored and right | P1-P4, P6, P7 | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 110, 0.4 | 7e0e1c9a | 136 | 201 | 52 of 52 | Held | **Failed:** 2.26 s after a primary's clock jumped |
| 130, 0.9 | 45f0f782 | 163 | 117 | 52 of 52 | Held | **Failed:** P5 broke with 2.12 s, and a purchase took 2.05 s as the other router restarted |

Seed 110's stall was [an old password](bugs/standbys-reconnect-with-the-old-secret.md). Its record also showed [a migration that paused the sale too soon](bugs/waiting-migration-pauses-the-sale.md). Both are fixed, and neither run has been repeated since.

Seed 130 shared its cores with the other run's restores, and at both of its stalls they were 91-99% busy. In the first, a reversal's hold of 367 ms and a migration of 2.9 s followed a pair of faults. In the second,
purchases ended one at a time, 100-400 ms apart. Neither was traced further, so this run says little of P5.

## A sale through the loss of primaries (N63)

    shop chaos --sale --rate 500 --rounds 40 --seed 1 --pairs 0 --targets primary --duration 170s \
        --faults kill,pause,isolate,power-loss,clock-jump,deaf,restart

| On ten cores | Faults | Checkouts over 2 s | Slowest, s |
| --- | --- | --- | --- |
| Before [a guest could take a second row](bugs/guest-waits-for-the-batch-that-waits-for-it.md), twice | 26; 24 | 154; 303 | 2.74; 2.99 |
| After, once | 23 | 0 | 1.86 |

That is little slack. Routers have the new primary after 0.8-1.1 s, and the backlog then takes up to 0.9 s.

## The runs of 0.1.0

| Runs | Commit | Faults | Cutovers | Checks, in millions | Failed runs |
| --- | --- | --- | --- | --- | --- |
| 1 of [`shop soak`](../docs/fault-tests.md#on-your-own-machines), on ten machines | `ecb0d1a` | 32 | 218 | 5.7 | 0 |
| 15 of [`shop chaos`](../docs/fault-tests.md#the-fault-harness) | `ecb0d1a` | 1,015 | 1,023 | 43.4 | 4 |
| 8 of `shop chaos` | `7d9e7ce` | 466 | 426 | 24.8 | 1 |

The later commit differs in one respect: a coordinator drops the orders of routers that have gone. No seed was run twice on them.

These are the runs of `shop chaos --seed S --rounds N`. Seeds under
900 ran at `ecb0d1a`, and the rest at `7d9e7ce`. Seed 931 added `--targets coordinator --rate 400`. A, B and C are virtual machines
with 8 cores. "Shared" is 8 cores of a machine with 32, at a load average of about 80-115.

| Seed | Rounds | Machine | Faults | Cutovers | Failed checkouts | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 801 | 45 | Shared | 52 | 57 | 15% | Passed |
| 802 | 45 | Shared | 54 | 45 | 8% | Passed |
| 803 | 45 | Shared | 60 | 54 | 11% | Passed |
| 804 | 45 | Shared | 62 | 57 | 17% | Passed |
| 805 | 45 | Shared | 60 | 43 | 11% | Passed |
| 806 | 45 | Shared | 50 | 48 | 15% | Passed |
| 811 | 60 | A | 80 | 67 | 6% | Passed |
| 812 | 60 | A | 75 | 67 | 13% | Failed |
| 813 | 60 | A | 80 | 77 | 21% | Passed |
| 821 | 60 | B | 73 | 74 | 21% | Failed |
| 822 | 60 | B | 73 | 74 | 21% | Failed |
| 823 | 60 | B | 72 | 67 | 23% | Failed |
| 831 | 60 | C | 75 | 106 | 6% | Passed |
| 832 | 60 | C | 76 | 95 | 5% | Passed |
| 833 | 60 | C | 73 | 92 | 7% | Passed |
| 901 | 45 | Shared | 61 | 63 | 14% | Passed |
| 902 | 45 | Shared | 58 | 60 | 14% | Passed |
| 903 | 45 | Shared | 51 | 48 | 12% | Passed |
| 904 | 45 | Shared | 55 | 49 | 17% | Passed |
| 911 | 60 | A | 74 | 55 | 18% | Failed |
| 921 | 40 | B | 46 | 36 | 20% | Passed |
| 931 | 40 | C | 43 | 35 | 54% | Passed |
| 932 | 60 | C | 78 | 80 | 3% | Passed |

### What failed

| Seed | Broke | What happened |
| --- | --- | --- |
| 812 | 2 s after a lost router | A write through the other router took 2.11 s. |
| 821 | P5 | Four losses of a primary stalled checkouts for 2.05-2.47 s. The failovers took 1.0-1.3 s, and the rest passed before the held checkouts committed. |
| 822 | P5 | Three writes took 2.05-2.31 s in a reversal, just after a router had restarted. |
| 823 | P5 | A deaf primary stalled checkouts for 2.27 s. |
| 911 | 2 s after a lost router | Three writes through the other router took up to 3.5 s. The lost router's open transactions were ended only after 2.5 s. |

None of these was fixed in 0.1.0; [the steps of a stall](stall.md) follows them up. The three that broke P5 ran on one virtual machine, which was 95% busy and failed 21-23% of their checkouts.
Seed 931 passed, but one `cleave abort` in it never got its lock on the busy `orders` table, and the harness gave the command up.

### On one machine

Each `shop chaos` run had 8 cores for the whole cluster and its clients, and kept them nearly busy. At the default 150 orders/s,
3-23% of checkouts failed, most for want of a free client connection within 250 ms. Seed 931 struck only coordinators, at 400 orders/s.

The longest time without a committed checkout, in ms:

| Fault | Count | Median | p90 | Worst | Over 2 s |
| --- | --- | --- | --- | --- | --- |
| A primary or its supervisor is killed, loses power, or returns with an old or empty disk | 36 | 1,428 | 1,767 | 2,049 | 1 |
| A primary is paused, isolated, deaf, mute or cut from its standbys | 42 | 1,369 | 1,681 | 2,285 | 2 |
| A primary is restarted or switched over | 15 | 1,552 | 2,409 | 2,465 | 2 |
| A primary's disk is full | 9 | 1,389 | 1,864 | 1,864 | 0 |
| A primary's clock jumps | 7 | 383 | 581 | 581 | 0 |
| Any on a standby | 112 | 337 | 516 | 669 | 0 |
| Any on a router | 106 | 335 | 661 | 1,864 | 0 |
| Any on a coordinator | 138 | 366 | 614 | 957 | 0 |
| Any on a mover | 108 | 285 | 598 | 747 | 0 |
| Any on a control member, or a blackout of all three | 169 | 282 | 491 | 719 | 0 |
| Any in a store that owns nothing | 140 | 343 | 565 | 1,173 | 0 |
| None: a flip or a reversal | 36 | 413 | 617 | 768 | 0 |
| Beyond P5: one of two at once | 582 | 395 | 1,607 | 7,321 | 42 |
| Beyond P5: a primary is killed, and then its successor is struck | 7 | 4,643 | 6,849 | 6,849 | 7 |
| Beyond P5: a whole store loses power | 10 | 6,615 | 10,740 | 10,740 | 10 |

With a router or a coordinator lost, no transaction stayed prepared for over 1.34 s.

A flip adds its own stall, up to 0.5 s, to that of a primary lost at its end. With a primary killed or paused at
[the worst moments](slack.md), four clients stalled for at most 1,527 ms in 24 faults. So P5 needs a failover of under
1.5 s, and **under the shop's load some take longer**.

    go test ./internal/move/mover -run '^$' -bench LostLate -benchtime 4x

### On separate machines

`shop soak --seed 2` ran at 150 orders/s on ten virtual machines, with 2 or 4 cores each for their processes. Three held one store,
three held two more, and three held the routers, coordinators, movers and control members. The tenth ran the load and was never
struck. Traffic went through tunnels, and processors varied. A power loss killed a machine's processes and dropped its unsynced
writes; it did not reboot the kernel.

Eleven of the faults struck in a cutover. Every node rejoined by itself, and no prepared transaction was left. With no fault
under way, no write took over 2 s. The longest time without a committed checkout, in ms:

| Fault | Count | Median | Worst |
| --- | --- | --- | --- |
| A primary's machine loses power | 7 | 1,234 | 1,472 |
| It is paused, isolated, deaf or mute, for 3-15 s | 7 | 1,183 | 1,889 |
| It is destroyed, and an empty one replaces it | 1 | | 1,488 |
| A standby's machine loses power | 2 | | 257 |
| A router's machine, with its other roles, loses power, or is paused or isolated | 5 | 277 | 352 |
| A wall clock jumps back an hour or forward a day, and returns | 4 | 222 | 274 |
| All three control members are killed | 1 | | 188 |
| None: a flip or a reversal | 127 | 182 | 436 |
| Beyond P5: every node of a store loses power for 1 s | 3 | 5,655 | 7,582 |
| Beyond P5: every machine loses power for 3 s, and clients wait out their 10 s timeout | 1 | | 10,644 |
| Beyond P5: two stores are cut off for 13 s | 1 | | 12,667 |

### The runs that led up to it

| Run | Commit | Faults | Cutovers | Result |
| --- | --- | --- | --- | --- |
| `chaos --seed 701`, at a load average of up to 280 | `7fd61d4` | 42 | 22 | P5 broke: 2.6 s after a primary was killed. |
| `soak --seed 2`, crowded onto six machines | `6100169` | 0 | 12 | P5 broke: 24 writes took up to 3.3 s. |
| `soak --seed 2` | `3122f0f` | 20 | 63 | P5 broke: 8 writes took up to 3.3 s, and a failover 2.1 s. |
| `soak --seed 2` | `13bdb16` | 20 | 111 | P5 held. One read broke the checker's rule for P6. |
| `soak --seed 3` | `285da38` | 6 | 173 | Passed. |
| `chaos --seed 702`, crash points of batches only | About `a8a95cb` | 8 | 36 | Passed. |
| `chaos --seed 703`, `704` | `42db587` | 107 | 107 | Passed. |
| `chaos --seed 705`, `707` | `285da38` | 84 | 112 | Passed. |
| `chaos --seed 706` | `285da38` | 1 | 0 | The harness could not unmount a disk that was still busy. It now waits. |

### Slow writes were a compiler

Writes on the hottest row took seconds with no fault under way, and the guess had been that batches starved them. Twice a second I
sampled the primaries' transactions that were older than 0.9 s. 170 samples showed `UPDATE stock` waiting for the row. But 125
showed `cleave.take_key_changes` running for a second or more, waiting for nothing, on a table with no rows.

That function turns sequential scans off, and calls the token check, which reads a table of one row and no index. PostgreSQL 15 priced that
scan at 10^10, and so compiled it, fully optimised, at every call. On its own that took 337 ms the first time and 22-40 ms afterwards,
against 0.3 ms with `jit = off`. The primary had no processor time left for whoever held the row.

With `de44d1d`, and the other commits up to `13bdb16`, the same seed and faults left one write over 1 s outside a fault, where 30 had
taken over 2 s. The median flash checkout took 60 ms. An earlier profile had shown LLVM, and had been explained away.

### A barrier was used twice

A transaction read two tables of one store, and the second read reused the first one's barrier. 0.8 ms before that read, another
client had seen the order's invoice. The read found no order. P6's wording allows this, since the transaction began earlier and had
itself seen nothing. The checker does not, and one PostgreSQL would have shown the row. The checker stayed as it was, and since
`ecb0d1a` every read passes a barrier of its own.

### Changes to the checker

- An `08007` that says "committed" binds like an acknowledgment. It used to allow either outcome.
- An error without a SQLSTATE must be the connection's. Any text used to pass.
- `shop soak` has the fault harness's limits.
- When every machine loses power, the fault now lasts for at least the clients' 10 s timeout. Their sockets get no reset, so at
  `3122f0f` they sat on after the cluster was whole, and P5 blamed the next cutover too. This one is looser, and concerns no loss that P5 covers.

### Stalls, by fault

On the one machine, 8 nearly busy cores held the cluster and its clients, at 150 orders/s. The separate machines were ten, of 2 or 4 cores.
Their power losses dropped unsynced writes, and did not reboot the kernel.

The longest time without a committed checkout, in ms, as the median and the worst:

| Fault | One machine | Separate machines |
| --- | --- | --- |
| None: a flip or a reversal | 413, 768 | 182, 436 |
| A primary is killed or loses power | 1,428, **2,049** | 1,234, 1,472 |
| A primary is paused or cut off | 1,369, **2,285** | 1,183, 1,889 |
| A primary is restarted or switched over | 1,552, **2,465** | |
| A primary's disk is full | 1,389, 1,864 | |
| A wall clock jumps | 383, 581 | 222, 274 |
| Any on a standby | 337, 669 | At worst 257 |
| Any on a router | 335, 1,864 | 277, 352 |
| Any on a coordinator | 366, 957 | |
| Any on a mover | 285, 747 | |
| Any on the control members | 282, 719 | 188 |
| Beyond P5: two faults at once | 395, 7,321 | |
| Beyond P5: a whole store loses power | 6,615, 10,740 | 5,655, 7,582 |

With a router or a coordinator lost, no transaction stayed prepared for over 1.34 s. A flip can add 0.5 s to the stall of a primary
that is lost at its end. So P5 needs a failover of under 1.5 s, and on a busy machine some take longer.

### What they did not test

| Promise | Not tested |
| --- | --- |
| All | PostgreSQL 16-18, five-node and external stores, and a sale at its peak, where [P5 broke](../docs/scale.md#what-has-been-measured). |
| P1 | Torn blocks, and two lost disks. |
| P2, P4 | Monotonic clocks that drift. |
| P3, P4, P6 | `REPEATABLE READ`, `SERIALIZABLE`, savepoints, advisory locks, DDL, and writes that read another store. |
| P5 | Each write's own wait in a fault, unless that is the loss of another router. On separate machines they took up to 2.8 s after a primary lost power. |
| P7 | Actions between stores (`CASCADE`, `SET NULL`), deferred constraints, and changes of key. |
| [A store is down](../docs/guarantees.md#while-a-store-is-down) | Its time limits, that other work goes on, and the bounds on retained log and held requests. |
| [Moves](../docs/moving.md) | That a move resumes and does not copy again. A command that fails is counted, and does not fail the run. |
| [Hot rows](../docs/hot-rows.md) | The limits under overload, and that a held row delays only its own orders. |

## The first runs on separate machines

Four runs of [`shop soak`](../docs/fault-tests.md#on-your-own-machines) at 150 orders/s made 122 faults and 446 flips and reversals, and
recorded 983,000 operations. 77 faults struck while a flip or reversal had been asked for and was not yet over.

They used ten virtual machines of 2 or 4 cores, with PostgreSQL 15. Three held one store, three held two more, and three held
the routers, coordinators, movers and control members. The tenth ran the load and was never struck. Traffic went through
tunnels, and processors varied by a factor of two. A power loss killed a machine's processes and dropped its unsynced
writes; it did not reboot the kernel.

| Run | Faults | Cutovers | Orders | P1-P4, P6, P7 | P5 |
| --- | --- | --- | --- | --- | --- |
| 1 | 24 | 32 | 44,197 | Held | Broken: a 2-core primary was overloaded, and 392 writes took up to 10 s. |
| 2 | 37 | 151 | 75,398 | Held | Broken: a failover stalled for 2.3 s, and 4 writes took up to 2.6 s. |
| 3 | 32 | 130 | 68,552 | One wrong answer, which the checker then missed | Broken: 9 writes took up to 4.1 s. |
| 4, at `018b7c6` | 29 | 133 | 81,884 | Held | Broken: 27 writes took up to 5.2 s. |

Every node rejoined by itself, and no prepared transaction was left. The slow failover and the wrong answer are
[fixed](machines.md). **The slow writes were not, as of run 4.** When the hottest row has more demand than it can
serve, a few transactions on it wait for seconds while the others commit. In runs 3 and 4, 16-21% of checkouts failed, most
for want of a free client connection within 250 ms.

The longest time without a committed checkout in runs 3 and 4, in ms. One machine came back after 3 or 4 s, and power
came back to several machines after 1 s.

| Fault | Count | Median | Worst |
| --- | --- | --- | --- |
| A primary's machine loses power | 14 | 1,390 | 1,745 |
| It is paused, isolated, deaf or mute | 11 | 1,298 | 1,977 |
| It is destroyed, and an empty one replaces it | 1 | | 1,879 |
| A standby's machine loses power, or is paused or isolated | 9 | 197 | 371 |
| A router's machine, with its other roles, loses power or is isolated | 5 | 173 | 605 |
| Wall clocks jump by an hour or a day, either way | 8 | 278 | 457 |
| All three control members are killed | 2 | | 182 |
| All three routers' machines lose power | 1 | | 2,796 |
| Every node of a store loses power | 6 | 5,129 | 5,465 |
| Every machine loses power | 4 | 5,868 | 6,268 |
| None: a flip or a reversal | 168 | 214 | 1,144 |

## With the stricter harness

Only a commit ends a stall, traps must spring, and every single loss is held to 2 s. Each run had an 8-core virtual machine to
itself, at `--rate 100`. Runs with one seed are on successive builds.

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

The stalls in the last run of each seed. The longest time without a committed checkout, in ms. Each row is from the run that was aimed at it, and leaves out faults in
a store that owned nothing.

| Fault | Count | Worst |
| --- | --- | --- |
| A primary or its supervisor is killed, or it returns with an old or empty disk | 10 | 1,285 |
| A primary is paused, isolated, deaf, mute or cut from its standbys | 9 | 1,420 |
| A primary's disk is full | 3 | 1,416 |
| A primary is restarted or switched over | 3 | 1,776 |
| A primary's clock jumps | 3 | 360 |
| Any on a standby | 32 | 792 |
| Any on a router | 22 | 896 |
| Any on a coordinator | 23 | 852 |
| Any on a mover | 21 | 869 |
| Any on a control member | 20 | 615 |
| One of two at once | 50 | 6,657 |

With a router or a coordinator lost, no transaction stayed in doubt for over 1.15 s.

At `--rate 400`, which saturates such a machine, single writes took over 2 s.

## Earlier

Seven runs of [`shop chaos`](../docs/fault-tests.md#the-fault-harness), two at a time, on one 32-core machine with PostgreSQL 15 at a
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
- One checkout got `40P01`, though all lock their rows in the same order. [A batch could deadlock a client](batches.md#a-batch-could-deadlock-a-client).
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
