# A slow store must not cause logins

**Problem.** When a store is slow, every router finds its connections busy, and opens more. Each new backend costs about 10 ms of CPU, and plans everything afresh. Pools were paced, but each by itself:
a hundred routers could still make 800 logins at once in one store, and cleave's own connections had no pace at all.

`experiments/scale/backends` counts backends by kind. A sale of 500 orders/s through 100 routers and a whole split had 5,631 at its worst: 2,453 for clients, 2,356 of cleave's own, and 822 on standbys.

| Option | Verdict |
| --- | --- |
| No login while renewals are slow | Not built. A slow disk slows them too, and there more connections share a flush. |
| Small fixed pools | Not built. A barrier waits on one connection for a commit that needs another, and a transaction for its own probe. |
| A coordinator hands out turns | Not built. It is late just when the store is. |
| **Each pool rests after a login, for that login's time multiplied by the routers** | Chosen. A login is a sample of the store's spare CPU, and nothing is exchanged. |

Past eight routers, a pool that has a connection first waits 0.6 ms a router for that one. A rest lasts 1 s at most, and 200 ms for work that others may be waiting for. A coordinator is not paced.

Smaller changes went in with it, and were not measured apart:

- All routers together warm 96 connections to a follower, not twelve each.
- A router waits 240 ms for an extension before it renews by itself, and 480 before it logs in to the standbys. Both were half that.
- Its stores' extensions go on one beat, as do its pings and its news of hot rows, so they share packets. A store that has just answered is not pinged.

## Result

Each column is a run of 60 s on one quiet machine with 32 cores.

| | Before | After | Again |
| --- | --- | --- | --- |
| Orders' median and p99, ms | 373, 11,712 | 79, 3,847 | 82, 3,186 |
| Point reads' | 12, 9,276 | 3, 772 | 3, 394 |
| Failed orders; amendments | 4; 104 | 62; 0 | 76; 2 |
| Most backends; on standbys | 5,631; 822 | 3,244; 30 | 3,296; 285 |
| Routers' CPU, s | 868 | 699 | 699 |

The failed orders were [traced later](hundred-routers.md). The rest of 200 ms came after these runs, and so did giving each of `dev up`'s many routers fewer threads. Neither is measured.

The aims of a p99 of 200 ms and 1,000 backends are **missed**. The floor of this design is 1,200: each router needs three connections to each of four stores, for its lease, its own queries and its clients.

## One full store

A transaction keeps its first store's slot while it works in a second. So transfers to a full store took all the slots of an idle one, whose own clients were then refused.

| Option | Verdict |
| --- | --- |
| Shed the second store's queue too | It has none: both stores allow as many. |
| Give up the first slot on joining | The idle store's connections would grow without bound. |
| Always allow only half to go on | It would refuse, or slow, a load that is all transfers and harms nobody. |
| Allow only half once the first store's queue is being shed | Chosen at first. It refused work that one PostgreSQL would serve. |
| **Those that begin as such transactions lately did wait in a line of their own, for three quarters of the slots** | Chosen. Nothing is refused. Their first table stands for their kind. |

That is tested in simulated time only. Beside 1,000 transfers a second that stay 100 ms, the first store's other clients then wait under 10 ms, and none is refused.
