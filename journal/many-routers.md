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

## Leases still grow with the routers

A renewal costs its store about 1 ms of CPU, mostly in waking four processes, and the router about as much. Thirty routers on four stores fill two cores.

| Option | Verdict |
| --- | --- |
| A supervisor holds one lease, and grants its own from memory | Not built. "Every router knows" is a query on one table, which flips, marks and the reaper rely on. An external store has no supervisor, so both paths would stay. It is the only design whose cost is flat. |
| All routers renew on the store's beat, and share one flush | Not built. A busy store shares its flushes anyway, and a hundred renewals at once would delay its clients. |
| Renew every 200 ms, in place of 120 | Not built. It saves two fifths, and takes a sixth of the time that a late renewal has. |
| **Move the leases to a new file when they pass 2 MB** | Built. Under an old snapshot each renewal had to step over all its router's dead versions. A `pg_dump` of schema `cleave` holds a lock that prevents it. |

On 32 idle cores, 30 routers placed 1,968 of 2,000 orders a second from a cold start, with none failed, a p99 of 229 ms against an aim of 150, and a worst of 593 ms. The first store
had 181 connections of clients and 203 of cleave's own. The split had not ended after 40 s, which is not traced.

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

## Mixed traffic

`shop peak --rate 15000` ran on 32 idle cores, and was stopped after three of its nine groups, so its answers were not judged. At 300 a second with 44 tables it ran whole, and no answer was wrong, though two writes took over 2 s.

| What waited | Cause |
| --- | --- |
| `ADD COLUMN`, for 1.6-7.1 s in each move to a new store | Seeding keeps DDL out while it restores 420 tables. On four cores the stores showed exactly that wait. |
| Orders, up to 10 s before they were sent | Their 143 connections allow 106 ms an order, and they took longer. None took 2 s once sent. |
| Transfers, 1 s at the p99, and point reads, 0.4 s | Not traced. One suspect is that each DDL marks whole stores, so that every read passes the barrier. `--without migrate` would show it. |

## An idle cluster

It used 1.27 cores, and the aim was 0.3. On a virtual machine each waking of a Go process costs about 0.2 ms, and a supervisor woke some 300 times a second, on seven timers.

| Cores | Before | After |
| --- | --- | --- |
| Twelve supervisors: one beat of 50 ms, one thread, standbys asked every 400 ms | 0.62 | 0.21 |
| PostgreSQL | 0.29 | 0.31 |
| Coordinators and movers | 0.19 | 0.20 |
| Control members | 0.11 | 0.09 |
| Routers, whose ticks now stop with their work | 0.06 | 0.05 |

That leaves 0.86. Most is the 43 replicated writes a second that heartbeats, coordinators and movers make in each store, and the readings every 50 ms. A quick failover
needs the heartbeats and the readings. Movers and coordinators could rest as routers do, but their sweeps take a running lease to mean that a store is up.
