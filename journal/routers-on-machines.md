# Does throughput grow with 25 and 100 routers on machines of their own?

On one machine all routers share 32 cores with the stores and the load, so more of them can only cost. That shows what a store pays
for a router, and not whether a router adds anything.

The smallest cluster that answers it has a machine of one core for each router, so that the routers are the limit. Ten stores have four cores for each primary.
The same routers then take a sale and its flips, first five of them and then all.

## Results

It does. There were 52 virtual machines with 115 cores, at least 2 ms apart, at commit ded65228. Their network runs through tunnels that took over half of a router's core,
so only the ratios say much. Each figure is one run of `scripts/machines`.

| Point reads a second, in turn | 5 routers | 25 | Of linear |
| --- | --- | --- | --- |
| First | 12,723 | 61,966 | 97% |
| Second | 13,349 | 67,528 | 101% |
| Third | 13,920 | 62,953 | 90% |

| A sale | Routers | Median, p99 | Failed | Flips' stalls |
| --- | --- | --- | --- | --- |
| 400/s, four flips | 5 | 104, 343 ms | 0 | 175-237 ms |
| The same | 25 | 94, 284 ms | 0 | 180-235 ms |
| 2,000/s, four flips | 25 | 128, 433 ms | 0 | 225-269 ms |
| 5,000/s, with `inventory` reversed | 25 | 7.2 s, never | **21%** | 413-511 ms, each after backing off once |
| The same again; one generator's share, not judged | 25 | 0.2-0.5 s, 0.3-0.7 s | 0 | |
| 1,000/s from a cold start | 25 | 115, 1,589 ms | 0 | |

No write was lost and no answer was wrong. **P5 broke** in the first sale of 5,000. The cold start had 108 orders over 2 s, the longest 3.5.

At 5,000 a second the three busiest primaries were three quarters busy, with 40,000-50,000 TCP segments a second each. With `inventory` back in it, the first store was at 90%.
Orders share their trips to a store only within a router, so 25 routers share few. A flip then waits 0.3 s for the open orders, which is about its limit.

The cold start is not traced. A router finds a row hot by its own transactions, so with 25 routers some dozens may queue for the real lock before any notices.

My first reads were a sixth too slow, and one round stood nearly still. pgbench prepares statements one at a time in each thread, and it had one thread. I did not confirm that this explains that round.

## And with 100?

Whatever a store or the coordinator pays for each router is four times as much with 100, and one machine cannot give them a core each. The smallest cluster has 100 machines of one core,
ten primaries of 8 that can answer 260,000 reads a second, and ten like machines to ask. The same cluster serves as the base, through 25 of its routers.

**It does not grow.** There were 142 machines with 300 cores, and each figure is one run. The build had `experiments/scale/many-routers.patch`. Hosts withheld up to 57% of a machine's CPU time, and a third of the coordinator's.

| | 25 routers | 100 |
| --- | --- | --- |
| Point reads a second, in 7 s | 49,800 | 48,300 and 62,900, or **32% of linear** at best. From idle pools, 27,500. A fourth run had not ended after a minute. |
| 1,000 orders/s from a cold start | Not run | 1,431 over 2 s, the longest 8.5. One failed. |
| 2,000 orders/s, reached in 6 s from idle pools | None failed, 4 over 2 s. Medians of 210-730 ms. | **1,227 failed.** Medians of 0.4-3.1 s. |
| 5,000 orders/s, just afterwards | None failed, none over 1.2 s. Medians of 290-540 ms. | 4,600 were placed, and 5,910 in all found none of the 2,400 clients free. |
| A flip's stall in those sales | 403 ms, once. Two flips backed off until their sale ended. | No flip was timed: those two were still backing off. |
| With no traffic | | 115-229 ms |

So the sale, and a stall that does not grow, are **missed** too. The reads checked their own answers, but **the sales' records were not judged**: the checker had not ended when I stopped it, after 45 s.
In those sales the first store's host withheld 44% of its time, and it had little idle, so they may say as much of that host as of cleave. I saw these causes, and did not measure them apart.

- **Leases still cost routers times stores.** A store's writes no longer grow, but its packets do. With 1,000 leases and hardly any reads, each primary had 17,000 TCP segments a second, and the coordinator 75,000.
- **A late extension makes the next later.** After 120 ms each router renews by itself, and after 240 it logs in to the standbys. Under load, routers were doing both, and each standby had 100 such backends.
  One store then changed its primary with no fault made, to a machine of one core. That was in the run from idle pools, so the later figures had a weak store, which sales do not use.
- **Connections.** Each primary had 740-1,040 backends, all cold at first. A router had only five for lone reads, and two thirds of its clients were queueing for those.
- **A flip waits 400 ms at most for open orders, on the slowest router.** Where the median order takes 300, it seldom gets through.

The patch has routers report each meeting on a cold table to the coordinator, which tells all at once when it has heard three. By the birthday bound, that should need a queue of 25 orders among 100 routers, and not 64.
The cold start above had it and is still bad, and none ran without it. **It has no measured gain**, and is not applied.

## What would give way at 1,000 machines

This is on paper, but the first two began to give way at 100 routers.

1. **Leases, at the first coordinator.** It answers eight extensions a second for each router and store. With 900 routers on ten stores that is 75,000 calls.
   One call for all of a router's stores would divide that by ten, and a router that has just had an answer from a store need not ping it.
2. **Connections.** A busy router keeps 8-10 to a store, so 900 would need 8,000 backends. Routers must be divided among the teams.
3. **A sale spread over all routers**, since orders share their trips only within one.
4. **Every announcement.** A flip, a new mark and a schema change each take a write from every router that uses the store, and wait for the slowest.
5. **Schema changes.** Every router reads each store's types again.

## A hundred again

The question: now that a router's leases go in one stream and logins are paced, do reads grow from 25 to 100 routers at 80% of linear? And do a sale's orders still [fail through 100](hundred-routers.md#result) when no router waits for another's core?
Both need a core for each router, so the cluster is the last one's, with enough machines for the load.

**They grow by 2.3-2.9 times, which is 56-72% of linear, so the aim is missed.** There were 127 machines with 302 cores, 3 ms apart, at 220cf893. Nine stores were read by 90 clients a router, for 20 s, in this order after a first run of 155,074.

| Point reads a second, 25 routers | 100 | Of linear |
| --- | --- | --- |
| 54,992 | 158,238 | 72% |
| 46,709 | 116,641 | 62% |
| 55,508 | 125,318 | 56% |

**With 100, the stores were part of the limit.** With 25 the median router was busy or withheld for 93-96% of the time, and with 100 for 62-82%. Judging by its packets, a primary on a steady host answered about 20,000 reads a second on 4.6 of its 8 cores.
But hosts withheld 30-63% from two to four primaries, which then answered a fifth to a half of that. Three times a primary was replaced with no fault. Load machines were under a third busy, though up to 61% was withheld from them too.
The base has the other 75 routers' leases to pay for. Those cost a primary about one core, and the first coordinator 1.3. A primary had 680-840 backends.

The figures cannot be set beside the earlier 32%, because the load changed. Each client used to read all stores in turn, so the clients gathered at the slowest: there a read took 440 ms, and 10-80 elsewhere.
That way, 32 clients a router got 20,146 and 54,764 reads a second, or 68%, and 64 got 40,617 and 83,595, or 51%. Routers were far from full in those. Two runs before them are left out, since a mistake of mine had left most tables in one store.

When a primary was replaced, readers got its backend's warning, "terminating connection due to immediate shutdown command", though their own connections went on.
