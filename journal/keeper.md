# Who decides which coordinator keeps the queue?

**Problem.** A router that missed four pings took the next coordinator, whose batches then passed every ticket that the first had given.
[Among many routers](hundred-routers.md) that needs no fault.

| Option | Verdict |
| --- | --- |
| More pings | Any number is passed on a starved machine, and P5 allows eight. |
| A lease in a store or in the control members | It would tie the queue to their failovers, and a router that is cut off from the keeper would still have nowhere to go. Not built. |
| The second coordinator forwards each call | It would have to stand in for the router's hang-up too. Not built. |
| **The other coordinators are witnesses, and relay the bytes** | Chosen. TLS and pings go from end to end, so the keeper cannot tell. `models/keeper.pml` came first. |

Three other ways to change the keeper alone were closed with it:

- A router whose links had both been reset used its own queue until it had dialled again.
- A keeper that lacked a store for a moment, as after any failover, was left at once for another that had it. It now gets the 300 ms that it had only against a router's own queue.
- A lock's report went to whichever coordinator answered.

A router's own open orders end with its connection. So while nobody else misses the keeper, that is kept for eight pings, and for up to four seconds if the router itself wakes late.

**What is left.** Open tickets still fail if the keeper itself is silent to all for 0.4-0.8 s, when it comes back, and beside a router that is cut off from every coordinator.
