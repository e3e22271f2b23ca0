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

`experiments/mix/mix.py` plays that mix with pgbench, on four stores of three nodes. These are single runs of 100 s on ten cores, near d6562ee3, with an `ADD COLUMN` every 8 s.

| A second, and in bursts | Cores busy in the bursts | Groups flipped | Transactions | Slowest, s | Failed |
| --- | --- | --- | --- | --- | --- |
| 300; 600 | 44-76% | 9 | 43,038 | 0.38 | 0 |
| 700; 1,400 | 80-95% | 6 | 99,669 | 1.80, an audit | 13 |

Twelve of those got the `40001` of a snapshot that a flip has overtaken. The other was told that its store did not own the group, and its kind was not recorded.
That is the store's wording of the same error, for a query that was routed before a flip and arrives after it. With backends paused across a flip, a `REPEATABLE READ` query got those very words with `40001`,
and a `READ COMMITTED` one ran again in the new owner, on PostgreSQL 15 and 18.
The second run fell up to 2.04 s behind its schedule, so that is about the most that ten cores take. The outside mix itself has not been repeated on 32 cores.

## Other stalls that were looked for

| Suspicion | Run | Result |
| --- | --- | --- |
| A migration | | [It costs other tables less, and still stalls a busy machine.](bugs/migration-stalls-a-busy-machine.md) |
| A primary's clock jumps | `shop chaos --sale --rate 200 --rounds 8 --seed 110 --pairs 0 --targets primary --faults clock-jump` | The longest stall was 0.71 s. Those over 2 s came of [an old password](bugs/standbys-reconnect-with-the-old-secret.md). |
| Writers beside an overloaded sale (N73) | 100 updates a second in the orders' store, beside 800 clients that never pause, batched and then as holders | None failed. The slowest took 0.46 s on ten cores, and 1.65 s on four that the sale filled. |
