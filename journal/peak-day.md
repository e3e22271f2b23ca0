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
