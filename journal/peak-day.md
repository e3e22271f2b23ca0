# Does the peak day hold on separate machines?

The day has 420 tables in ten stores, 12,000 connections, and 55,000 transactions a second with 5,000 orders among them. Three groups move, flip and reverse at the peak,
while a primary, a router and a coordinator are each lost, by power loss and by partition.

One machine cannot answer that. It carries about a quarter of the rate, and it can neither lose power in part nor be cut in two.

The smallest cluster that can has about 250 cores, since a virtual machine's network costs it over half of its CPU. A router's core did 2,600 point reads a second, so ten routers have 8 cores each.
So do the four busy primaries, the standbys that will take over from them, both coordinators, and six machines for the load. The other primaries have 4, and their standbys 2.

## The first cluster

**It does not hold.** There were 48 machines with 264 cores, at least 2 ms apart, at commit e267e03e. Their hosts withheld up to 53% of a router's CPU time, and 19% of a primary's. Each line is one run.

| Run | What happened |
| --- | --- |
| 27,000/s from cold pools, with audits | The first store's queue refused logins, so only about half of the load began. Over 1,900 writes took over 2 s. In most looks, 100-330 backends were waiting at its gate. |
| Rising to 55,000 in 30 s, with the three groups in the first store | It kept up until about 27,000. That store was then 80% busy. |
| The same in 25 s, with them flipped | It kept up until about 21,000, when a primary of 4 cores was full. All six of those reached 95%. |
| 16,000, with the three reversed and flipped, and the six faults | Stalls were 207-344 ms, and five of six flips first backed off. Once all three were in the first store, it was 93% busy, and 15,699 orders were never sent. |

Only the first had audits, and none had migrations. P1, P3, P4, P6 and P7 held in all four. **P5 broke**, and P2 was not tested.

| Cause | Evidence |
| --- | --- |
| A store's CPU | Four of these cores do not carry a ninth of the day. One store with all three groups would need 16-30, and the largest machine has 8. |
| Cold backends | A primary had 480-730. PostgreSQL plans a statement six times on each, and a store has some 500 statements. On one machine, half a minute in, it was planning 38% of the reads and about 90% of the updates. |
| One slow store slows the others | Transfers keep their rows and connections while they wait for it. Over 100 were idle in the store of `orders`. |
| Barriers help too eagerly | After 100 ms every router settles the commits that it waits for. 441 goroutines were queueing to do so. |
| `REPEATABLE READ` closes the gates of all stores, in turn | A router's confirmed cuts, those of joins included, took 97 ms on average. |

`experiments/scale/many-routers.patch` gives logins a line of their own, keeps a connection to one kind of work and 2,048 statements, paces that help, and lets a flip's first patience follow its drain.
None of that was measured against a run without it, so it is not applied.

## The second cluster

Now all primaries had 8 cores, which made 312, and the build had the later work on orders and reads. Each group began in its own store, and the three were moved to the empty first store under load. There were no audits or migrations.

| Run | What happened |
| --- | --- |
| 20,000/s, reached in 12 s from cold pools | Writes took over 2 s before any move or fault. Just before the first fault, an order's median was 200-250 ms, and the p99 was 69-169 ms for reads and 97-177 for updates. |
| Its faults | Orders stalled for 2.9 s when a primary lost power, and then ran up to 9 s behind. They did so again after the coordinator's, when 92 got `40001`. 7,379 took over 2 s in all. |
| Its moves | All three were verified in 50 s, through two failovers. `billing` flipped and reversed, with stalls of 230 and 214 ms. `inventory` backed off twelve times, and had not flipped after 35 s. |
| 55,000, reached in 25 s | It kept up until about 35,000, when two primaries were full. **The sale then collapsed**, mostly to under 1,000 orders/s, for as long as the load lasted. No flip went through. |

P1, P3, P4, P6 and P7 held in both, and **P5 broke** in both. The direct writers failed to connect, so P2 was not tested. **I found no rate at which the whole day holds**, and tried none under 16,000.

The two full primaries had 89% busy or withheld, where others with the same work had 50-60%, so their machines were slower. Neither has any table of the sale. Yet orders fell from 4,700 to 800 a second within 20 s,
as the moves began and before any fault. I did not trace that. Transfers that wait for a slow store, and the copies, are the suspects.

My wrong guess was that stores twice as large would carry twice the rate. The slowest store sets it, since transfers tie them all together.

## On one machine

`shop peak` at 15,000/s, the sale through 30 routers, and an overload's effect on other groups were not run again. [Their misses](many-routers.md) stand.

## The third cluster

The question: with cuts shared and logins paced, what is the highest rate at which the whole day keeps P1-P7, with 12,000 connections, 110 audits a second, migrations, three flips and a primary that loses power,
and what do the machines wait for at that rate? One PostgreSQL alone would need 27 cores for the day, so one machine cannot say. The second cluster's layout is the smallest that can.

**It could not answer, because its hosts were overloaded.** There were 48 machines with 272 cores, at commit 80702fc0, for 15 minutes. Hosts withheld 40-60% of the time of two or three primaries and three routers, not always the same ones.
Half as much was still withheld at 3,000/s, when those machines were nearly idle, and a point read then took 15 ms. So these runs show how the day fares when some machines are slow. Each is one run, and the times are one generator's of six.

| Offered | Besides the mix | Point read, median ms | Order | Transfer | Audits |
| --- | --- | --- | --- | --- | --- |
| 3,000/s | Nothing | 15 | 452 | 115 | |
| 3,000 | Audits | 17 | 502 | 131 | 2.5 s |
| 9,000 | Audits | 81 | 1,581 | 790 | Over half timed out |
| 9,000 | Audits, probes and migrations | 61 | 1,564 | 1,299 | The same |
| 18,000 | Nothing | 17 | 1,345 | 708 | |
| 18,000 | Audits | 38 | 4,766 | 7,188 | 70% timed out |
| 18,000 | Audits, probes and migrations | 90 | Two thirds were never sent | 5,145 | 80% timed out |
| 3,000 | Those, a reversal, and a primary that loses power | 21 | 3,866 | 180 | 65% timed out |

The record of six of those runs has 3 million operations. P1, P3, P4, P6 and P7 held, **P5 broke**, and P2 was not tested. The reversal kept backing off for 45 s, beside slow routers and then slow migrations.

| What the healthy machines waited for | Evidence |
| --- | --- |
| Cuts that fail | 15-70 backends were at the gate of each of the sale's stores. Three cuts of four failed, after 280-330 ms with the gates shut. In 20 s the coordinator tried 44, and one router another 22 of its own. |
| A slow store's participants | A barrier took 234 ms on average. 40-140 backends of a store were idle in a transaction, and point reads of the slow stores were refused for lack of a connection. |
| Barriers' own traffic | A store got about 800 listings and 520 questions about decisions a second, for 900 statements of clients. Primaries were as busy at 9,000/s as at 18,000. |
| Migrations | One took 4-14 s, and held its table in every store meanwhile. |

A wrong guess was that the audits alone were to blame. Without them the sale still took over a second.

## The fourth cluster

The question is the third's, which its hosts kept it from answering. Since then connections keep to one kind of work, a migration drops only the plans that it concerns, and many routers' acknowledgments go through a coordinator.

**The mix alone held at 20,400 a second. The whole day held at no rate.** There were 48 machines with 260 cores, 2 ms apart, at commit 515726ad, for 16 minutes. Six groups were finished and three reversible.
A loop that never sleeps lost under 25% to any host, so no machine was replaced. That was the wrong test: under the load most machines waited for their hosts about as long as they ran, and the worst for 43-59% of the time.
Each line is one run on 12,000 connections, and the times are one generator's of six: the median, and then the p99, in ms.

| Offered | Besides the mix | Point read | Order | What else |
| --- | --- | --- | --- | --- |
| 9,000/s | 18 audits a second | 8; 46 | 101; 198 | Another generator's orders had a p99 of 691, as a slow primary was replaced. |
| 20,400 | Nothing | 15; 101 | 143; 534 | No error, and the slowest took 735. |
| 20,400 | 41 audits a second | 9; 563 | 236; 935 | Audits took 8.8 s, and 0.1% of the reads were refused. |
| 36,000 | Nothing | 46; never | 8,953; 10,347 | 4% of the reads were refused. |
| 9,000 | Audits, probes, migrations, three reversals and a flip | 11; 1,049 | 292; 8,506 | Stalls were 215-530 ms, after up to seven tries. Orders fell 8 s behind once they flipped to a primary on a slow host. |
| 20,400 | Six flips, and a primary that loses power | 32; never | 322; 2,789 | Stalls were 86-427 ms. The first store refused 5% of the reads while it had a second group, and 147 orders failed at the power loss. |

The first two runs are left out: a primary was replaced by a standby with two cores. The record of all but the last run has 3.9 million operations. P1, P3, P4, P6 and P7 held, **P5 broke**, and P2 was not tested.

| What stands in the way | Evidence |
| --- | --- |
| An audit's cut closes every store's gate for as long as the slowest store takes | With audits, 6-12 backends of each store were at its gate, and a read's p99 was five times that without. No primary was over half busy. |
| A flip waits for the slowest of ten routers | Every try that backed off named routers that had not answered in time. |
| Barriers all help a slow store at once | It logged up to 150 needless `COMMIT PREPARED` a second, and 20 logins that were given up in their handshake. |
| Slow hosts look like failures | Three primaries were replaced with no fault. |

A lease that a slow primary cannot renew is logged with the error of another node, which is down. That misled the search.

## The fifth cluster

The question: what is the highest rate at which the whole day keeps P1-P7, P2 included, and which step stalls above it? No cluster has yet run it at a rate that holds, or judged a power loss with direct writers.
One machine can neither carry the rate nor lose power in part. The fourth cluster's size is kept, but two standbys share a machine of six cores, so that a promoted one can carry its store.

No rate held on ten stores, where some host was always slow. So a second question follows, on the 20 steadiest of those machines: does the day hold with four stores and three routers, and up to what rate?

**The whole day held once, at 2,500 a second. P1-P4, P6 and P7 held in all eleven runs, up to 15,000.** The build was 19077eef, on AMD EPYC machines 2 ms apart. Primaries and routers had 8 cores.

Each line is one run of 110 s from idle pools, reached in 20 s, on 12,000 connections. It has 110 audits a second, a migration every 5 s, the probes and direct writers. Three groups, copied beforehand, are reversed and flipped in turn,
which made four to eight hand-overs with stalls of 110-511 ms. At 54 s the primary of `inventory` is cut off and loses power, and it starts again 12 s later. P5 was applied to every moment, and to the migrations themselves.
Times are the median and the p99, in ms. "Withheld" is the worst primary's stolen time: over the run, and in its worst 4 s.

| Stores, routers | Offered | Point read | Order | No order at the loss, s | Withheld, % | P5's failed checks |
| --- | --- | --- | --- | --- | --- | --- |
| 10, 8 | 5,000, with ten audits a second and no probes or migrations | 8; 172 | 191; 1,869 | 1.5 | 35; 66 | 93 |
| | 5,000 | 8; 181 | 150; 4,654 | 2.0 | 25; 66 | 3,408 |
| | 5,000, with four machines replaced | 9; 146 | 116; 2,619 | 3.7 | 32; 61 | 647 |
| | 5,000, with `pool.size: 16` | 8; 1,893 | 160; 4,493 | 3.7 | A router, 57; 75 | 2,829 |
| | 2,500 | 9; 260 | 121; 1,705 | 2.1 | 22; 70 | 27 |
| | 15,000 | 12; 1,713 | 263; 3,347 | 3.4 | 54; 69 | 14,406 |
| 4, 3 | **2,500** | 7; 88 | 96; 646 | Under 1 | 6; 33 | **None** |
| | 5,000 | 8; never | 142; 1,973 | 2.7 | 17; 37 | 374 |
| | 2,500 | 8; 218 | 126; 1,298 | 1.7 | 24; 55 | 59 |

**The run that held had the easiest loss.** The stock had just been reversed, so that primary owned only two other groups, whose writes waited 1.5 s. The two runs after it changed the order, so that it owned the stock.
No order of the sale failed, but for 278 in the run with small pools. Up to 1.5% of the reads were refused. The other two runs are [below](#slower-growth-after-a-failover).

| Which step stalled | Evidence |
| --- | --- |
| **The new primary's cold backends.** This is cleave's own limit, and broke the four stores' run at 5,000. | Routers followed it 1.0 s after the loss. It then started about 300 backends and had no idle core for 2-4 s, with little withheld. `perf` counted 16 s of CPU, a third in page faults and a sixth in planning. Its other writers waited up to 5 s, which the checker excuses during a loss. |
| A primary whose host gives it two of its eight cores | For 30 s that was `billing`, and orders took up to 6 s with no flip or fault. Twice such a primary was replaced. |
| Migrations | The median took 1.1-1.4 s with ten stores, and 0.7-0.8 with four. Beside a slow host some took 2-4 s. |
| A flip to a primary that has just taken over | At 15,000 it was full again, and orders took 4.4 s. One router was losing 57% of its time. |
| One router's silence towards one store, in the last run | Its lease ran out, and 59 orders took up to 2.4 s. Neither machine was short of CPU. The silence is **not traced**. |

My wrong guess was that slow machines could be picked out. A test that sleeps and works in turn showed 1% withheld on the worst primary, and other machines were slow in each run.
The second cluster's direct writers had probably failed as the first run's probes did: a node on a network demands TLS.

### Slower growth after a failover

A pool whose users have waited 250 ms opens up to eight connections at once. In `experiments/scale/slow-growth.patch`, one that has lent eight opens one in 150 ms.
Each line is one run at 5,000 on the four stores, in which the stock's primary was cut off three times and brought back twice. They were not alternated.

| | No order, s | Reads' p99 in those 5 s, s | Reads refused | Backends |
| --- | --- | --- | --- | --- |
| As it is | 2.7, 1.7, 2.2 | 3.8, 2.3, 2.3 | 4,443 | 290-325 |
| With the patch | 1.9, 1.6, 1.9 | 3.9, 3.0, 3.4 | 13,210 | 195-207 |

Its stalls would pass the checker, by making the store's other clients wait longer. So it is not applied. Backends would have to be warm before the loss, or cheaper to warm.

### Cores in use

These are from 10 s before the first flip, and include the network's tunnels. A standby used under half a core, and the first coordinator 1.3-2.1.

| Stores, routers | A second | Primaries | The busiest | Routers |
| --- | --- | --- | --- | --- |
| 4, 3 | 2,500 | 8.5 | 2.5 | 4.5 |
| | 5,000 | 11.5 | 3.4 | 6.1 |
| 10, 8 | 2,500 | 13 | 2.1 | 7.0 |
| | 5,000 | 18 | 2.7 | 11 |
| | 15,000, during a failover | 28 | 4.2 | 17 |

That is about 1.5 cores for each primary and one for each 900 transactions a second, and one for each router and one for each 1,600.

## The targets

Rooflines are on paper. The ratios to one store are the middles of [the benchmarks' ranges](../docs/benchmarks.md#ordinary-transactions) at 5c4c529.

| Target | What holds | Roofline | What limits it |
| --- | --- | --- | --- |
| The whole day at 55,000 | 2,500, in one run of three (one of two with four stores). All but P5 at 15,000. | The busiest primary fills 8 cores at about 40,000. A failover takes 1 s and then 16 s of CPU, so 2 s needs 16 cores at 5,000. | Cold backends, and slow hosts |
| Reads from 25 to 100 routers at 80% of linear | [56-72%](routers-on-machines.md#a-hundred-again) | 100%, if the stores keep up | Stores on slow hosts |
| `shop peak` at 20,000 on 32 cores, with p99s of 25 and 150 ms | [10,000](../docs/benchmarks.md#the-peak-day) with nine moves and 20 audits a second, at 24 and 187. P5 broke at 14,000. With 110 audits, [10,000](peak-on-one-machine.md#a-rate-that-holds) through three moves. | About 26,000, since 20,000 takes three quarters of the cores | [CPU, the moving store and the cold start](peak-on-one-machine.md#what-stands-in-the-way) |
| Primaries' CPU at twice one PostgreSQL's | Twice that of one store behind routers. Not measured against one alone. | 1, and a cross-store commit's two further writes | The same |
| Read, update and collide at 0.75, 0.85 and 0.85 of one store | 0.83, 0.80, 0.92 | 1, less the cores that routers take | [A router's system calls and wake-ups](statement-costs.md#the-roofline) |
| Block and transfer at 0.6 and 0.3 | 0.6, 0.26 | 0.5-1 for a block, which has twice the hops. A third for a transfer, which has three replicated writes. | Those hops and writes |
| Join and audit at 0.22 and 0.3 | 0.17, 0.28 | A third for a join, which has three trips. None is worked out for an audit. | [A join's seven statements](joins.md#what-a-join-by-key-costs), and [the rests between cuts](shared-cuts.md) |
| 500 orders/s through 100 routers at a p99 of 200 ms, with under 1,000 backends | [No such run](hundred-routers.md#on-separate-machines). The best had 977 ms and 1,792. | 1,200 backends | Cold backends, and queues for real locks |
