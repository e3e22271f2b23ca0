# What do writes wait for in mixed traffic?

The mix has 128 connections that share one stream of arrivals, over the shop's 420 tables, while nine groups move. Of 100 transactions, 30 are point reads, 25 checkouts, 20 updates, 15 transfers between any two tables,
5 jobs under `SKIP LOCKED`, 2 joins and one an audit of ten tables at `REPEATABLE READ`. The rest are bulk updates, slow transactions and `ADD COLUMN`. The rate doubles for every other 15 s.

`shop peak` misses [the first cause](bugs/new-marks-starve-cuts.md), since each of its clients keeps to a few pairs of tables.

These are single runs on ten cores, which the bursts nearly or wholly filled. They differ in more than the build, so only the cuts compare.

| Run | A router's cuts that were confirmed | Over 2 s from their arrival |
| --- | --- | --- |
| Before, at 500 a second | 232 of 466 | 19%, with a backlog in most bursts. Audits waited up to 9.5 s for their snapshots. |
| After, at 250, with lockers, cancellations and migrations of the sale's own tables | Not read | 1 of 59,000, behind such a migration |
| After, at 250, with transfers among 18 tables, stores of one node and a round trip of 2 ms, beside another cluster | 276 of 285 | 1.7% |

## The rate that holds

`experiments/mix/mix.py` first played that mix with pgbench, on four stores of three nodes. These are single runs of 100 s on ten cores, near d6562ee3, with an `ADD COLUMN` every 8 s.

| A second, and in bursts | Cores busy in the bursts | Groups flipped | Transactions | Slowest, s | Failed |
| --- | --- | --- | --- | --- | --- |
| 300; 600 | 44-76% | 9 | 43,038 | 0.38 | 0 |
| 700; 1,400 | 80-95% | 6 | 99,669 | 1.80, an audit | 13 |

Twelve of those got the `40001` of a snapshot that a flip has overtaken. The other was told that its store did not own the group, and its kind was not recorded.
That is the store's wording of the same error, for a query that was routed before a flip and arrives after it. With backends paused across a flip, a `REPEATABLE READ` query got those very words with `40001`,
and a `READ COMMITTED` one ran again in the new owner, on PostgreSQL 15 and 18.
The second run fell up to 2.04 s behind its schedule, so that is about the most that ten cores take. The outside mix itself has not been repeated on 32 cores.

## With lockers and sell-outs

The outside mix's checkouts are blind and locking, on stock that has a trigger and sells out. So the script now has a player of its own, whose arrivals take any free connection. A fifth of its checkouts lock,
half want one product, and no product ever has more than 350 left. While a statement is slow it saves the routers' goroutines and the stores' waits.

These are single runs on seven cores, which other work used a little, with data in memory. A time counts from the arrival.

| A second, and in bursts | Checkouts | Cores busy | Slowest, s | Over 2 s | Failed writes |
| --- | --- | --- | --- | --- | --- |
| 800, with three groups finished | As above | 62-90% | 0.65 | 0 of 22,424 | 0 |
| 400; 800, while nine move | All are holders, by `RETURNING` | 65-98% | 6.4 | 36,239 of 115,477 | 3,724 |
| 300; 600, while nine move, after the day's fixes | As above | 76%; 88% on average | 3.9 | 133 of 67,749 | 0 |

**The aim of 2 s is missed in bursts that fill the cores.** In the last run everything over 0.85 s was a checkout, a restock or an audit, and the slow checkouts came in seconds that were 86-99% busy.

| Where the time goes | Evidence |
| --- | --- |
| The hottest row's holders | In the second run about 120 of the 128 connections were in that row's queue or at its entrance. A holder has the row for about 7 ms at 70% busy and 15 at 90%, so 100 a second do not fit. Every other kind then waits for a connection of the application's, and that is all of its lag. |
| Groups that are reversible | With nine, cleave's own backends took 1.07 cores at 250 a second, beside 0.8 for the clients' backends, spread over 223 processes. The relays' were among the busiest. So the day tips over late, after the sixth flip. |
| A migration | [One holder waited for the catalog](bugs/parents-update-waits-for-an-unrelated-migration.md) with its row locked. |
| A sell-out | Queued holders count as rivals for the last of the stock, so blind updates wait for them. |

We had suspected the cuts, with seven audits a second. They keep to their sixth of the time, and it is the audits that wait. What stands in the way is [a holder's stay](stay.md), and the relays' cost with 60 tables each.

## One slow store

A fifth store had 59 tables and none of the sale's. For 15 s its backends ran for 5 ms of every 85, though a new one escaped that for up to a second. Checkouts had connections of their own, beside the rest of the mix at 450 a second.
They kept their 150 a second, with a p99 of 96 ms and at most 184, while other transactions took up to 2 s. The slow ones waited at `COMMIT` for about one pause, which we take to be an audit's cut.
So [the fall to a sixth](peak-day.md) did not repeat, at a thirtieth of its rate. An application with one pool would lose that to the slow store's work, which cleave cannot prevent.

## Other stalls that were looked for

| Suspicion | Run | Result |
| --- | --- | --- |
| A migration | | [It costs other tables less, and still stalls a busy machine.](bugs/migration-stalls-a-busy-machine.md) |
| A primary's clock jumps | `shop chaos --sale --rate 200 --rounds 8 --seed 110 --pairs 0 --targets primary --faults clock-jump` | The longest stall was 0.71 s. Those over 2 s came of [an old password](bugs/standbys-reconnect-with-the-old-secret.md). |
| Writers beside an overloaded sale (N73) | 100 updates a second in the orders' store, beside 800 clients that never pause, batched and then as holders | None failed. The slowest took 0.46 s on ten cores, and 1.65 s on four that the sale filled. |
