# What a store pays for each router

Unless it says otherwise, each figure is one run on four cores that other work shared, with data in memory.

## A hundred routers never became ready

The floor is a login for each router and store, about 10 ms of CPU each: 4 s in all. I had taken the leases to be the cause. They only start it. Once a renewal is late, four
things make the next one later.

| Loop | Change |
| --- | --- |
| Every process waited for the one that installs the schema. All, that one too, gave up after 10 s and began again. | `dev up` installs first, and an installation gets a minute. |
| After 240 ms of silence a router logged in to both standbys, opened spares there, and hung up at the next renewal. | It keeps that connection for 30 s. It opens spares only once the standby's log has stopped, and asks less often until then. |
| After 300 ms it called every server four times a second, and each call forks a process. | It calls the primary first, and the more routers there are, the less often. With 30, short-lived processes fell from 1.3 cores to 0.3. |
| A late ping made every router stand in for the coordinators. | Each four routers go at half the pace of those before them. |

With all but the third, the cluster was still not ready after 60 s: 400 leases are 3,300 renewals a second. So a new router leases only the first store until it has work,
and `dev up` starts routers in waves. It then took 19 s, and 8 s on 32 idle cores. These changes were not measured apart.

## Leases

A renewal costs its store about 1 ms of CPU, mostly in waking the processes that replicate it, and the router about as much. The floor is one write for all routers at each beat.

| Option | Verdict |
| --- | --- |
| A supervisor holds one lease, and grants its own from memory | Not built. "Every router knows" is a query on one table, which flips, marks and the reaper rely on. An external store has no supervisor. |
| A renewal only reads, and relies on a write that someone made after its last one | Not built. The lease then counts from the renewal before, which takes a quarter of its slack. |
| All routers renew on the store's beat, and share one flush | Not built. A hundred renewals at once would delay its clients. |
| **A coordinator extends all the leases that have nothing to report, in one write** | Built, for more than four routers. It changes only their beats, so a late one does no harm. `models/lease.pml` checks it. |
| **Move the leases to a new file when they pass 2 MB** | Built. Under an old snapshot each renewal had to step over all its router's dead versions. |

These are single runs of `experiments/scale/leases`, which counts all of a store's writes, and the CPU of its three nodes.

| Routers | Each renews its own | Extended |
| --- | --- | --- |
| 6, on three shared cores | 91 writes/s, 0.14 cores | 70, 0.12 |
| 30, the same | 317, 0.45 | 71, 0.21 |
| 30, on 32 idle cores, with movers that rest | | 54, 0.17 |
| 100, the same | | 54, 0.29 |

What still grows is a ping from each router, and the script's own reads. Without the ping, a router that is cut off from a store would keep its lease through the coordinator, and so its locks.
Acknowledgments are still each router's own write. With 60 routers the three cores were saturated, extensions came late, and the routers went back to renewing by themselves.

`shop chaos --routers 5` struck coordinators, primaries and routers 18 times, and no write was lost and no answer wrong. P5 broke, with stalls of up to 10 s, also between faults. Its three cores were saturated and shared.
Five faults on coordinators alone, on the same cores, stalled checkouts for 2.2 s in a flip, just after a muted one had returned. That is not traced.

On 32 cores, 30 routers placed 1,976 of 2,000 orders a second from a cold start, with none failed, and the split now ended within the 45 s. The p99 was 254 ms, so the aim of 150 is **missed**.
That machine's host kept it waiting for a sixth of its CPU time.

## Thirty routers kept their stores down

After one overload on three cores, no store admitted anyone for minutes, with no load at all. Routers that took themselves for cut off called nine servers four times a second.
Each call forks a process, so the postmasters never caught up, and so no call was answered in time. A router now keeps one call waiting at each server, and makes none while a standby answers its search.
The same cluster then recovered within seconds, in one run.

## One budget of connections

Nine roles with pools of 20 made a store of 160 connections refuse 11,015 logins in a test. It now refuses none.

| Option | Verdict |
| --- | --- |
| A coordinator measures demand, and hands out shares | Not built. It lets one busy router use what the others leave, but adds a loop that can lag or be absent. |
| **Equal shares, divided among roles inside the router** | Chosen. Nothing is exchanged. A role's own `pool.size` still holds, so a small share changes nothing for one role. |

Each claim keeps a part of its own, or transactions that wait to start could keep those that hold locks from finishing. Fixed parts failed 116 of 330 long transactions
with most of the store unused, so a claim may borrow while under 80% of the share is lent. The others' parts can then take the sum over the share.

## Overload

The pools shed only after 3.5 s, so as not to take a failover for an overload. But a failover leaves a gap in the turns, and an overload does not. A long queue with no
gap is now shed after 0.7 s, and each group has its own. That is tested in simulated time only.

A sale takes no connection, and its door closed only on full batches. With no CPU to spare the batches never fill: every order is let in, and all crawl together.
At five times capacity, 352 of 6,000 orders a second were placed where 1,150 fit, none was refused, and the rest timed out.

| Signal | Verdict |
| --- | --- |
| How long orders stay inside | It cannot tell a slow client from a slow router. |
| More inside than have left lately | It would refuse orders in every cold start. |
| **More inside than have come in 0.7 s, of whom many are waiting for an answer** | Chosen. |

With the cluster on three cores and the load on a fourth, 2,400 orders/s were offered where about 450 fit. 446 a second were placed, and 127 of 24,000 timed out.
A refusal took 0.2-1 s at the median. Two things are missed. The orders that get in during the first 0.7 s take 2-5 s. And other groups on the same cores
had a p99 of 1-2 s, since what is let in still uses all the CPU. When the load shared the cluster's cores, its own reconnections kept the sale collapsed.

With 12 idle cores for the cluster and 20 for the load, 15,000 orders/s were offered for 10 s. 4,791 a second were placed, and all others refused, none by a timeout. In the first second a refusal took
up to 0.38 s, and an order 1.5 s. In the fourth they took 0.16 and 0.65. The next load, of 3,000/s, had a p99 of 74 ms. I did not search for that cluster's capacity.
Another group's updates went from a p99 of 32 ms to 507. Only a limit below saturation would spare them.

`experiments/scale/room.patch` tries that. While renewals are slow, it lets a sixth fewer orders in at each step, unless the pace falls a tenth below its best. In simulated time, other work then waited 16-57 ms.
On 12 cores it **gained nothing**, in one run each:

| 15,000 orders/s offered | Placed | Another group's reads, p99 | Its updates, median and p99 |
| --- | --- | --- | --- |
| Without it | 4,978/s | 64 ms | 63 and 447 ms |
| With it | 4,709/s | 80 ms | 61 and 408 ms |
| 2,000 offered, without it | 2,003/s | 35 ms | 3 and 39 ms |

An order still took 0.32 s, so the limit had not come down. On two cores the pace swung severalfold between steps, and a flood's first burst set a best that was not met again. Letting that best
decay cost two thirds of the orders in the simulation, when the strain had another cause. So reads keep near their latency, and writes do not, unless the sale has its own routers and stores.

## Mixed traffic

`shop peak --rate 15000` **has not held P5**, and no run at that rate has ended. Each of these was stopped after three of its nine groups, so its answers were not judged.

| | First run | After the change to seeding |
| --- | --- | --- |
| `ADD COLUMN` in a move to a new store | Up to 7.1 s | Up to 1.9 s |
| Other writes over 2 s | None | 28, the longest 2.6 s |
| Orders never sent, for want of a client's connection | 0.8% | About 65% |
| CPU time for which the machine's host kept it waiting | Not known | A third |

The second run had about 15 cores in effect, so it was an overload, and the two cannot be compared.

Seeding kept DDL out while it restored 420 tables.

| Option | Verdict |
| --- | --- |
| Repeat the DDL in the new store afterwards | Not built. The mover would run the application's statements on a superuser's connection. |
| Dump again, and restore what differs | Not built. One changed table takes its views and keys with it. |
| **Roll back once DDL has waited a second, and start over** | Chosen, up to 20 times. With a migration every 5 s, such a move took a minute. |

What makes the day slow is its DDL. On three shared cores, with 1,360 transactions a second and no orders:

| `ADD COLUMN` | Cores | A point read's p99 | A transfer's |
| --- | --- | --- | --- |
| None | 1.15 | 10 ms | 16 ms |
| 0.4 a second | 1.65 | 182 ms | |
| 1 a second | 2.72 | 312 ms | 698 ms |

I blamed the prepared statements, which every connection forgets. Keeping them, unsafely, gained nothing: 1.84 cores and 220 ms, on newer connections. Every statement
that [the change has overtaken](overtaken-statements.md) waited for the router's next catalog, whichever table it used, and that load grows with the schema. Then those outside the first store wait for their maps of OIDs, which are
now read side by side.

The first store now lists the tables of a version that has only altered some, and a plain statement on others does not wait. At 0.4 a second, in two alternated runs each, a point read's p99 fell from 244-248 ms
to 114-142, and a transfer's from 311-458 to 171-219. The CPU stayed at 1.7-1.9 cores. That came after both runs at 15,000.

## An idle cluster

It used 1.27 cores, and the aim of 0.3 is **missed**. On a virtual machine each waking of a Go process costs about 0.2 ms. Giving each supervisor one beat of 50 ms in place of seven timers left 0.86.
Then movers and coordinators came to give up their leases as routers do. These two runs are from one busy machine:

| Cores | Before | After |
| --- | --- | --- |
| Twelve supervisors | 0.23 | 0.22 |
| PostgreSQL | 0.31 | 0.13 |
| Coordinators and movers | 0.11 | 0.06 |
| Control members | 0.08 | 0.06 |
| Routers | 0.03 | 0.03 |
| All | 0.76 | 0.49 |

A coordinator stays awake while any table has a mark, so for ten minutes after the last commit across stores. Two thirds of the rest are the heartbeats and the readings every 50 ms.
Those alone pass the aim. Slowing them would take slack from a failover, so they stay.
