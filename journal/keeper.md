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

## On starved cores

Thirty to 36 routers, four stores of three nodes and their clients shared six cores, at 250-300 orders a second through a whole split. A build that logged why each ticket was passed ran once after each change.

| After | Failed | Why |
| --- | --- | --- |
| The witnesses | 24, 76 | No coordinator was lost. The keeper's *lease* was late at the start of a flip, so it said that it did not reach that store, and routers left it. |
| A late lease is no cut while the primary answers a ping | 0, 68 | The keeper was silent for 0.4 s to six routers and its witness at once. Later three routers acted on one old answer. |

So a coordinator now gets eight pings from everyone, which is what P5 had allowed only to a router that woke late. Such a router waits for up to forty, unless a witness misses the keeper too.
It takes four answers in a row to leave the keeper for want of a store, and a starved keeper gives its own pings three times as long.

After that 36 routers failed 1 order and 40 none. A ping itself had taken 300-500 ms, so contact now counts from its answer, and a slow one is a sign of starvation too. That last change was not run again at this load.

At full size on 32 calm cores, three runs through 100 routers at 500 a second failed nothing. Their p99 was 5.2, 2.1 and 0.9 s, and their worst 10.0, 5.7 and 4.2.

**What is left.** Open tickets still fail if the keeper is silent to all for 0.8 s, when it comes back, and beside a router that is cut off from every coordinator.
