# A flip and a failover in a row

## Problem

P5 allows writes a stall of 2 s in a cutover, also if a primary is lost in it. A write that a flip holds cannot run while its
store has no primary, so the two stalls add up. Random faults had reached 1,776 ms, and seldom struck late in a long hold.

D is the flip's deadline, and F a failover until routers have reopened or finished the flip.

| Lost | When | Stall at worst |
| --- | --- | --- |
| The source's primary | From the hold until routers have seen the hand-over or the reopening | D + F |
| The target's primary | Before the drain ends | D, as the flip backs off |
| The target's primary | From then until routers have seen it open | D + F |
| The primary of another store that the write needs | Any time | D + F |
| The mover | Any step | D |
| A router or coordinator | Any step | D, plus the time that its transactions keep their rows |
| A standby or control member | Any step | The flip's own |

A kill, a pause and a cut differ little, because the wait for leases (660 ms) runs while the silence is being noticed.
Letting held work run between attempts gains nothing: a back-off does that already, and one attempt is enough for the sum.

## What changed

**D went from 750 to 500 ms.** A flip waits 200 and then 400 ms for writers, where it waited 250, 500 and 600, and gives up at 450.
The price is that a group which always has a writer older than 400 ms cannot flip. The slowest attempt that succeeded at
55,000 writes/s took 138 ms. Flips under hundreds of routers were not measured.

**A clean shutdown was the slowest way to lose a primary.** It ends with a record in the log, so the wait for leases began after it.
I had ranked it with a kill, since it is as quick on an idle store. Then a switchover stalled checkouts for 2,039 ms in a
fault run: 490 to shut down, 750 until routers had the new primary, and 700 until a checkout committed. A shutdown now gets
200 ms. A switchover waits longer only while the named standby is behind another.

**A PostgreSQL that the kernel shows as stopped is killed after 400 ms.** It had the second of patience that is meant for overload.

**A node that begins to suspect asks its peers at once.** It could first sleep 140 ms, and one log showed two standbys sealing 86 ms apart.

The lease and the waits for a sign of life are unchanged, and so are the models, which have no clocks.

## Measurements

All are from 14 or 16 cores of a machine that ran other heavy work, with data in memory, in ms. Each pair is one run of four
faults, old and new side by side.

`BenchmarkPrimaryLostLateInAFlip` in `internal/move/mover` gives the longest time that one of four clients placed no order, as median / worst.
Its first form found the victim's processes only when it struck. That took long enough to miss the hold, and reported 817 ms.

| Moment | Primary | Before | After |
| --- | --- | --- | --- |
| Source, at the deadline | Killed | 1,725 / 1,823 | 1,507 / 1,524 |
| | Paused | 1,787 / 1,812 | 1,430 / 1,527 |
| Source, late in a hold that a slow writer stretches | Killed | 1,590 / 1,593 | 1,421 / 1,485 |
| | Paused | 1,498 / 1,501 | 1,231 / 1,234 |
| Target, at the last moment for a hand-over | Killed | 1,619 / 1,620 | 1,369 / 1,375 |
| | Paused | 1,790 / 1,808 | 1,447 / 1,482 |

`BenchmarkFailover`, with no flip:

| Fault | Before | After |
| --- | --- | --- |
| Switchover, with a shutdown of 0.8 s | 1,555 / 1,589 | 829 / 854 |
| SIGTERM, with the same | 1,582 / 1,605 | 818 / 949 |
| PostgreSQL paused | 1,369 / 1,407 | 850 / 873 |
| Cannot hear | 1,010 / 1,025 | 961 / 1,059 |
| Cut off | 931 / 935 | 855 / 880 |
| Machine paused | 893 / 893 | 847 / 884 |
| Machine killed | 867 / 870 | 847 / 855 |

`BenchmarkOverload` on two cores saw no election in eight minutes (17 writes/s, one gap of 13 s). `BenchmarkFlip` made its 20 flips
of 140 tables at 45,500 rows/s, with a stall at the mover of 73 ms at the median and 96 at worst.

`shop chaos --seed 5 --rounds 30 --pairs 0 --rate 100 --targets primary`, with kills, pauses, restarts, switchovers, empty disks and
network faults:

| Build | Cutovers | Worst stall | P1-P7 |
| --- | --- | --- | --- |
| `3122f0f`, before shutdowns were cut short | 33 | 2,039, a switchover | P5 broken |
| `a8af6e9` | 36 | 1,730, a restart | Held |

The second build also has other changes that save processor time, and the machine was less busy.

## What is left

The benchmark's clients are light. Under the shop's load, routers had the new primary after about 1 s, and the first checkout
committed up to 0.7 s later. I take that to be new connections to a cold server, and did not confirm it. A failover that slow
at the very end of a 500 ms stall would pass 2 s. Connections kept open to the standbys might close the gap; that is not built.

## A doubt of 5 s that was not one

A run with a deaf coordinator, at a load average of 170-300, reported a part in doubt for 5 s. Its era had begun only 5 s after the
fault. The harness connected to the stores after it struck, those logins took 5 s, and all that its first look finds counts from the
fault. It now connects first. With eight deaf coordinators at `--rate 300`, the longest doubt was 948 ms.
