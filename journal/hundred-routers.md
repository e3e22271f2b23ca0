# What does a sale through a hundred routers wait for?

**Problem.** 500 orders a second through 100 routers and a whole split had a p99 of 3.2-3.8 s, and 62-76 orders [failed for no known reason](logins.md#result).

**Method.** One machine ran everything on 20 cores: the routers, four stores of three nodes, and a pool of 768 clients that logged each statement's time. A run is 55 s from a cold start.
`perf` sampled all cores, and its stacks were sorted by second and by kind of work. One run also had `pg_stat_statements`.

## Why orders failed

They were of two kinds, each in one burst.

| Error | Cause | Change |
| --- | --- | --- |
| "Concurrent update" at `COMMIT`, only of orders that had a ticket | Each burst followed two or three routers' giving up a coordinator that was alive. Four pings had gone unanswered on a machine with no idle core. Those routers then commit past its queue, which passes every ticket on their rows. A run with no such loss had no such failure. | A ping counts for half while the router itself wakes late. These runs had a third, which [leaves too little slack](bugs/late-pings-left-no-slack.md). That is [not enough](#result). |
| "A hot row is overloaded" | Heat is found by meetings in one router, which had eight clients. So hundreds of orders were waiting in the store before any router noticed, and they all became holders. | A coordinator adds up the rows that all routers are on |

The earlier suspect, a ticket that waits for a login, was not seen.

## Where the time went

When nothing changes, the sale takes 11 of the cores and has a p99 of 80 ms. But each step of a move had every router do the same thing at the same moment, 20-40 s of CPU in all.
Even `BEGIN` then took 10-100 ms. The pools took that for a want of connections, and a login costs 25 ms more.

| Done by each router | Cost | Now |
| --- | --- | --- |
| Two replicated writes for each version of a store: one to read it, and one to acknowledge it | 1,100 writes a second in a move | A coordinator writes both for all. `models/lease.pml` has why a late one does no harm. Holds are still each router's own write. |
| Renewing a bound of each sequence four times a second | 380 writes a second | A coordinator renews it, and hands it out |
| Claiming a table's `xmin`, through an update of one row | 0.4-0.7 s each, in a queue | A claim that stands is only read |
| Decoding all built-in functions, after a new role or an edit of `nextval` | 30 ms, three times a day | They are in pieces of 128, which do not depend on roles |
| Reading a table's definition after waiting 250 ms for the coordinator's | 61 more readings, on cold backends | It waits for the coordinator |
| As many connections to a follower as to the owner, and four of cleave's own | 650 for each store | One of each, spread over a second |
| Saving its counts of traffic each second, in the same rows | 80 ms each, in a queue | New patterns at once, and counts every 12 s |
| One order of each kind with its rows' tickets to itself, until it has kept one | 100 in a row | The routers tell each other |

These were not measured apart. Each router still writes its rehearsals when the table turns hot, while orders wait: 15 s of CPU in all, the stores' included.

## Result

Each column is one run. The machine's other twelve cores were overloaded throughout.

| | Before | After | After, with warm tables | After, with early warming |
| --- | --- | --- | --- | --- |
| Orders' median and p99, ms | 61, 2,909 | 32, 977 | 79, 2,855 | 325, over 5,000 |
| Point reads' p99 | 529 | 136 | 604 | 4,035 |
| Failed | 15 | 0 | 7 | 320 |
| Backends | 2,864 | 1,792 | 1,875 | 2,123 |
| Cores busy at rest | 13.2 | 11.3 | 12.8 | |

The aims of 200 ms and 1,000 backends are **missed**. In the second run 96% of the slowest orders were in the first three seconds, and each move's p99 was 290-860 ms.

**That run is not typical.** A second one of nearly the same code, with a client that logs no statements, had a median of 47 ms, a p99 of 3,346, **101 failed orders** and 8 failed amendments.
It had 2,394 backends, 490 of them on standbys, so leases had been late. Its logs were not kept, and its failures are **not traced**. So only the gain in the primaries' backends, a third, is shown.

The last two designs were not kept:

- **Warm tables**, in `experiments/scale/warm-tables.patch` on d7c4fe6d. A small crowd only has the routers write their rehearsals in the background, and the table turns hot 2 s later.
  But cold backends made a queue in the first 0.3 s, and finding that later made more holders.
- **Early warming** lets a router with three clients get ready for a sale, as one with twelve does. In that run the host withheld 116 s of CPU, so it shows no gain and proves no loss.
  It does show that **on a machine that stalls, routers still lose their coordinator**, eight times, and that orders then fail.

## On separate machines

The same sale ran twice through [100 routers of one core each](routers-on-machines.md#a-hundred-again), with a client that kept every error. Hosts withheld up to 40% of a primary's time, and up to 56% of a router's.

| | Orders a second | Median and p99, s | Failed orders; amendments |
| --- | --- | --- | --- |
| 90 s from cold, in which only `orders` was moved and flipped | 439 | 6.9, 16 | 0; 94 |
| 40 s once split, after a pause | 424 | 6.4, 16 | 7; 72 |

The data was right, but **the sale did not keep up**, and its 768 clients were all in use. The flip backed off four times, for routers that had not answered.
All the amendments got "a hot row is overloaded". All seven orders began in the sale's first second, while orders were queueing for the rows' real locks: two got that error, and five "concurrent update".
**No router had lost a coordinator then**, so that is not the only cause of this error. The client did not keep its detail, so which answer turned out false is not known. The 101 failures did not recur, and stay **not traced**.

## What stands in the way

- **A lost coordinator.** One router that turns to another fails every open ticket on its rows. Routers would have to agree on the loss.
- **Backends.** Each router needs three in each store, for its lease, its own queries and its clients, so 1,200 is the floor. To go under it, leases and barriers would need no connection of the router's.
- **Cold backends.** Each runs about five statements a second, and plans them all again after each step of a move. The clients' backends take 3.5 cores at rest and 5-6 in a move.
- **The routers' own wakings** take about 2.5 cores: pings, news and leases, on beats of 50, 100 and 120 ms. That is 2.5% of a core each, which matters only where they share a machine.

## Wrong guesses

- That finding heat earlier would be enough. It only moved the routers' learning to the cold start, where 96% of the slowest orders then were.
- Rows' names went to the coordinator as JSON text, which turns invalid bytes into one character. So different rows met, and two cold tables stayed hot.
- That walking a statement's tree was most of a rehearsal's writing. Without protobuf's reflection that still takes 2 ms, in printing and parsing.
