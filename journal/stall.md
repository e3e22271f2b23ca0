# The steps of a stall

## Problem

Six fault runs had stalls of 2.1-3.5 s against a promise of 2 s. The timers behind them lay in six packages, and nobody had added them up.
They are now in `internal/base/timing`, whose test does the sums.

## A lost primary

The times seen are from the logs of one paused primary under the shop's load, on six cores of a busy machine, before the changes below.

| Step | Floor | Timers, at worst, ms | Seen, ms |
| --- | --- | --- | --- |
| The standbys see the log's last growth | 0 | 50 | |
| The leases run out. The silence (600), the seal and the vote overlap with that. | 660 | 680 | 740, with the step above |
| Promotion | A few `fsync`s | 0 | 87 |
| The other standby hears of it, logs in and makes its slot | Two logins | 10 | 106 |
| It streams the last segment, twice | Up to 8 MB | 0 | 40 |
| A router finds the primary and renews | One replicated write | 25 | 10 |
| Held work gets connections, and commits | One transaction | 0 | 900 |

The timers come to 765 ms, 865 for a primary that cannot hear and 965 for a clean shutdown. A flip can add 540.

The last row was the largest, and had been put down to logins. A backend's own CPU time says otherwise:

| A new backend, with a moving table and one key between stores | CPU, ms |
| --- | --- |
| Login | 6.5 |
| Loading PL/pgSQL, and the greeting | 3.7 |
| The rest of its first transaction: catalogs, plans and triggers' code | About 21 |
| Each later transaction | 3 |

| Option | Verdict |
| --- | --- |
| Keep connections to every standby at all times | Not built. It triples a router's connections for an event that is rare. |
| **Log in to the standbys once the primary has been silent for 240 ms** | Chosen. They are idle then, and a connection outlives the promotion. It takes 10 of those 31 ms, and a renewal's round trip, out of the stall. |
| Plan the usual statements on the standby too | Not built. `EXPLAIN` of the insert there took 1.4 ms, so that is not where the rest goes. Triggers cannot run on a standby. |
| Open connections more slowly after a failover, so that warm ones serve the backlog | Not built, and the likeliest next gain: 48 held clients can make 48 cold backends. Judging it needs a quiet machine. |
| A shorter lease | Not built. A silent primary takes 600 ms to suspect anyway, and a shorter wait risks elections under overload. Nodes and routers of two versions would also disagree on it. |
| Promote while the leases run out | Not built. It gains only when the loss is noticed at once, and the new primary would have to refuse every lease meanwhile. |

Two clusters ran side by side, with 48 clients at 100 transactions/s each, and each had its primary paused nine times. They had six shared
cores at a load average of 110-290, so these are rough. Medians, in ms; the warming of PL/pgSQL came later.

| | Until the router follows | Then, until the first transaction's last write | Until the 48th's |
| --- | --- | --- | --- |
| Logins after the promotion | 1,096 | 514 | 1,089 |
| Logins before it | 1,184 | 329 | 1,013 |

The first form never used its connections: they hung on the context of the search, which ended when the primary was found. A test now
holds an election up, and checks that a backend from before it is admitted.

## A lost router

| Step | Floor | Timers, at worst, ms |
| --- | --- | --- |
| A coordinator sees its last renewal | 0 | 100 |
| Its lease runs out | 660 | 700; it was 800 |
| The coordinator looks again, and ends its open transactions | One query | 100 |
| Its prepared parts are settled | Two replicated writes | 100 |

One run left a lost router's transactions open for 2.5 s. The count of its silence began again whenever the coordinator's own lease lapsed,
which a busy store makes happen often. That is the only path in the code that I found to so long a wait, and I did not reproduce the run.
A lapse now leaves each router 240 ms to show that it lives, [twice at most](bugs/slow-store-keeps-a-lost-routers-locks.md). Only a new primary starts the count again.

## Idle routers

100 idle routers made 830 replicated writes a second on the first store, and took 1.5-1.8 cores of it.

| Option | Verdict |
| --- | --- |
| A renewal that writes nothing, and leans on the primary's heartbeat | Not built. Without a clock in the store it shortens each lease by a renewal, and 830 calls a second would remain. |
| Close every connection, as on an unused store | Not built. The first statement of a sale would wait for logins and the catalog. |
| **Give up the leases after 2 s without work, and read the state every 3 s** | Chosen. The next statement waits for one renewal. |

With 100 routers and three nodes on one machine, all of the primary's processes together then used 0.14 cores. The same cluster without the
change did not become ready on those six cores. A router with any work still renews eight times a second, and each keeps one or two connections.

A router that woke first took back only the first store's lease. But a transaction picks the store for its `now()` among those with a running
lease, so it could have failed with `40001` after any pause of 2 s. It takes them all back.
