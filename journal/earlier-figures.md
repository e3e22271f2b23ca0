# The figures of earlier versions

[Benchmarks](../docs/benchmarks.md) has today's. Each store is three nodes of PostgreSQL 15, with quorum commit, fsync and default settings.
*The baseline* is commit 0e4e7fc, which commits every order by [plain two-phase commit](baseline.md). The figures for 0.2.0 are those of commit 4c74281.

## The flash sale

The sale starts cold and unsplit, on the shop's default schema. Its three groups move, flip and finish, with one reversal.

### On one machine

    shop bench --only through --from 2500

This is the highest rate at which a whole run kept a p99 of 100 ms with no failed order. The machine has 32 cores and is otherwise idle.
The two versions took turns for three searches each.

| | Median, orders/s | Worst | Best |
| --- | --- | --- | --- |
| 0.3.0, at 75a6cbc | 2,613 | 2,298 | 3,248 |
| 0.2.0 | 5,935 | 4,782 | 5,938 |

No order failed at any rate. 0.3.0 carries 5,000 orders/s too, at a p99 of 129 ms. Later fixes [add latency](costs.md): at 3,000 orders/s, e4b52a5 has a p99 of 105-123 ms, and 0.2.0 76-106 ms. Compare only figures taken in turn: earlier searches, from 1,000, gave 0.2.0 3,671-5,649.
In those 0.1.0 reached 31 at best, because it failed orders at each higher rate.

### On 18 machines

    shop bench --config CLUSTER_FILE --rate 5000 --order billing,orders,inventory

The cluster has 18 virtual machines: four primaries, three routers, a coordinator and the load generator with 8 cores each, and eight
standbys and a second coordinator with 2. After each run a round trip (R) took 2.4-5.7 ms, and a one-row commit through a router 10-14 ms.

**The target, 5,000 orders/s at a p99 of 100 ms, is missed on these machines.** Each row is one run at 5,000 offered, on a new cluster with
1,000 connections. No order was lost or applied in part.

| Order of moves | R, ms | Failed | Median, ms | p99, ms | Slowest, ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- |
| billing, inventory, orders | 3.5 | 0 | 90 | 289 | 1,193 | 310 |
| orders, billing, inventory, over a million earlier orders | 2.4 | 0 | 123 | 377 | 1,272 | 463 |
| inventory, billing, orders | 3.6 | 0 | 111 | 445 | 1,044 | 499 |
| orders, inventory, billing | 4.3 | 0 | 123 | 494 | 1,335 | 510 |
| billing, orders, inventory | 2.6 | 0 | 135 | 504 | 961 | 568 |
| inventory, orders, billing | 3.8 | 0 | 133 | 540 | 1,015 | 602 |
| billing, orders, inventory: **the worst run** | 5.7 | 20,747 | 9,477 | | | 10,471 |

In the worst run an order took over 200 ms, so the connections could not carry the rate, and the backlog broke P5.
0.1.0 and the baseline took turns with three of these runs. 0.1.0 placed 103-122 orders a second and the baseline 176-205, and the rest failed.
One unsplit store, connected directly, kept a p99 of 100 ms up to 47 orders a second, in one search.

| Where the time goes | |
| --- | --- |
| An order | Its client's 7-11 round trips, 2-4 rehearsals, a claim, and a commit of 40-60 ms. The floor of this design is about 20 R. |
| The cold start | A stall of 0.3-0.5 s. Each router's first seven orders commit by themselves, and take up to 1.3 s. |
| A flip | A stall of 0.2-0.5 s |
| Creating a group, and starting its move | 0.1-0.3 s |

### Other checkouts

pgbench sends an order of two products out of 300 to those 18 machines after the split, with unnamed statements. Each figure is one run of 15 s, after a warm-up.

| The checkout | Offered, a second | Median, ms | p99, ms |
| --- | --- | --- | --- |
| Never reads the hot rows: six spellings, with savepoints, settings and pipelines | 3,000 | 79-97 | 124-189, and once 652 |
| The same, with hot rows in two stores | 3,000 | 112 | 238 |
| Joins across stores before its updates | 2,000 | 92 | 147 |
| Reads other tables after its updates | 2,000 | 110 | 6,293 |
| Locks the hot rows, from 12 clients: 79 orders/s | | 98 | 469 |

None failed. The p99 of the fourth is its first orders: they lock their rows before the rush is noticed, and then wait up to 25 s among the batches.

### Disturbances

Each figure is one run of the split shop on those machines, at 5,000 orders/s on 1,500 connections.

| | Slowest order, s | Failed |
| --- | --- | --- |
| A restock holds every product for 3 s | 3.3 | 0 |
| Adding columns and an index | 1.1 | 0 |
| Adding a check to a table that orders write | 0.7 | The 1,600 that were open got `40001` |
| 30 products are cut to 500 units, and sell out | 2.3 | 188 got `40001` |
| 100 more orders a second lock their rows | 1.4 among the batched | About 40% of those that lock |
| The coordinator is paused | 1.7 | 0 |
| A primary loses power; is cut off | 2.1; 1.8 | 0 |

With 32 roles the sale reached its rate after 6 s. With 33 routers on the same three machines it fell behind for good.

## Other figures

All but the first were last measured with 0.1.0. They are from AMD EPYC virtual machines. [Scale](../docs/scale.md) has the largest runs.

### Each kind of statement

    eval "$(cleave dev env --dir DIR)"
    go run ./experiments/statements -each 300ms

One client alternates between a router and one PostgreSQL, on one idle machine with 32 cores. There are four stores of three nodes, and 420 tables.
Each figure is the median of three runs. [The journal](every-statement.md) has more.

| | Through a router, ms | Times one PostgreSQL |
| --- | --- | --- |
| A read by key | 0.4 | 1.9 |
| A join by key, unnamed; prepared | 1.5 | 2.9; 5.4 |
| The newest 20, joined | 2.3 | 5.1 |
| A join with 10,000 listed values | 232 | 4.5 |
| A checkout over three stores, unnamed; prepared | 13; 14 | 3.3; 3.9 |
| Making, filling and dropping a temporary table | 58 | 16 |
| One DDL statement; ten in a transaction | 148; 438 | 89; 77 |

DDL still grows with the number of tables, mostly at its commit. So run a long migration in few transactions.

### Checkouts with no hot rows

    shop load --plain --dsn ...
    shop run RECORD --dsn ... --load uniform=RATE,conns=N

This is the most orders a second that were placed, in three runs on 18 machines laid out as for the flash sale, about 2 ms apart.
Clients used TLS to the unsplit store, and none to the routers.

| | Median | Worst |
| --- | --- | --- |
| Split into three stores | 10,391 | 9,858 |
| One unsplit store, connected directly | 4,923 | 4,916 |

### Point reads

    make build && PGBOUNCER=/path/to/pgbouncer DURATION=4 scripts/with-postgres scripts/bench-reads

pgbench runs 64 clients against a moved table of a million rows, on one idle machine with 32 cores and without TLS. Each figure is
thousands a second: the median of three runs, and the worst in brackets. PgBouncer is one process of 1.25.2 in transaction mode.

| | Direct | One router | PgBouncer |
| --- | --- | --- | --- |
| Prepared read | 241 (236) | 74 (72) | 27 (26) |
| Read with literals | 161 (156) | 65 (56) | 29 (26) |
| Pipeline of ten reads | 97 (88) | 48 (46) | 6.8 (6.5) |
| `BEGIN`, read, `COMMIT` | 107 (104) | 35 (34) | 7.7 (7.6) |
| One-row update | 26 (23) | 22 (19) | 18 (17) |

So a router gives a third of the direct rate. It passes PgBouncer only because it uses about nine cores: a read costs it 117 µs of CPU,
and PgBouncer 36. No cross-store transaction wrote this table, so its reads needed no barrier.

### Reads across stores

The shop places 1,000 orders a second on four stores, on four machines of 8 cores. Each figure is the median latency, in the
median of three runs. [The journal](looks.md) has the command and the ranges.

| | Unsplit | Split |
| --- | --- | --- |
| A join of one order over three stores | 2.0 ms | 6.1 ms, or 38 ms if it takes [a cut](../docs/sql.md#which-statements-hold-up-commits) |
| Four reads of one order | | 11.6 ms, or 5.7 ms without the barrier |

### Flips

    go test ./internal/move/mover -run - -bench '^BenchmarkFlip$' -benchtime 50x    # add -cluster FILE for your own machines

This is the wait of the slowest client in each of 50 flips of 140 tables that have no hot rows. No client got an error.

| Setting | Rows written a second | Median | Worst |
| --- | --- | --- | --- |
| One machine with 32 cores | 54,900 | 108 ms | 158 ms |
| Four machines of 4 or 8 cores, 2 ms apart | 39,600 | 153 ms | 227 ms |

### Failover

    go test ./internal/node -run '^$' -bench Failover -benchtime 5x

This is the longest time without an acknowledged write. Three nodes and their clients share one idle machine with 8 cores, under
1,400-6,700 writes a second, and each fault is made five times.

| The primary is | Median | Worst |
| --- | --- | --- |
| Killed | 857 ms | 898 ms |
| Paused | 872 ms | 901 ms |
| Cut off | 933 ms | 950 ms |
| Able to send, but not to hear | 1,006 ms | 1,058 ms |
| Switched over | 925 ms | 960 ms |

### Copying

    go test ./internal/move/replicate -run - -bench Backfill -benchtime 1x -rows 10000000

The first column names the benchmark. `-load-time`, `-rate` and `-clients` shape its load, and `-owner` and `-follower` name servers elsewhere.
Each figure is one run on a table with three indexes, between two machines of 8 cores, 2 ms apart and with no standbys.
The comparison is PostgreSQL's logical replication, in binary.

| Benchmark | Measures | cleave | Logical replication |
| --- | --- | --- | --- |
| `Backfill` | Rows copied a second, of 10 million | 738,000 | 487,000 |
| `BackfillUnderWrites` | 100 million rows of 92 bytes, under 10,000 writes a second | 198 s, and 95 s to verify | Its slot filled the 8 GB disk of the log |
| `BesideACopy` | The p99 of a load during a copy | 1.5 and 1.8 times as long, in two runs | |
| `Lag` | The follower's lag at 15,000 writes a second, p99 | 285 ms | 8 ms |
| `CatchUp` | Inserts relayed a second | 433,000 | 126,000 |
| `Backlog` | Time to relay three minutes of those writes | 4 s | 59 s |
| `Capture` | Peak write rate lost while a group is moving, on one machine with 32 cores | 24% | 2% |

At that rate 3 TB would take 18 hours to copy and 9 to verify. Expect more, because this table fitted in memory.

## Fault runs

| Version | Where | Faults | Flips | Result |
| --- | --- | --- | --- | --- |
| 0.3.0, at 760f2bc | One idle machine, `shop chaos --sale` at 2,000 orders/s, one fault at a time, half of them in mid-flip | 50 | 116 | Every promise held, in one run. The longest stall was 1.6 s, and 1.2 s at a primary's power loss. **About 5% of checkouts failed**, most because the load found no free connection in time, and the rest with `40001`. |
| 0.3.0, at b92c05b | The same | 50 | 139 | No write was lost and no answer was wrong. **P5 broke** at a primary's power loss, with a stall of 2.01 s and 751 checkouts of over 2 s. Kills, pauses and cuts stalled for 1.6 s at most. |
| 0.3.0, at [13d586a](outside-tests.md) | One overloaded machine, PostgreSQL 15 and 18, with five nodes, empty disks and wall clocks that jump | 615 | 187 | No write was lost and no answer was wrong. Stalls were not judged. |
| 0.2.0 | Eight machines with a cluster each, and PostgreSQL 15 and 18 | 852 | 549 | No write was lost and no answer was wrong. P5 held under the 77 faults of `shop chaos`. The others also strike several nodes at once, and **writes waited up to 5.8 s**. |
| 0.2.0 | Seven virtual machines, with power losses, partitions and an emptied disk, under more load than they could serve | 14 | 28 | No write was lost and no answer was wrong. **P5 broke**, with stalls of up to 3.5 s. |
| 0.2.0 | One overloaded machine | 315 | 250 | No write was lost. One join broke P4, by a fault that is now fixed. **P5 broke**, with stalls of up to 7.2 s. |
| 0.1.0 | Ten virtual machines, with power losses and partitions | 32 | 218 | Every promise held. The loss of a primary stalled checkouts for 1.2 s, and at worst 1.9 s. |

## The sale day at 7fe23a0

| Orders a second, for 60 s | Runs | Median, ms | p99, ms | Failed |
| --- | --- | --- | --- | --- |
| 1,000 | 3 | 28-32 | 58-83 | None |
| The same at 43e2907, in turn with those | 3 | 29-40 | 408-686 | None |
| 1,500 | 1 | 33 | 93 | None |
| 2,000 | 3 | 34-47 | 102-166 | None |
| 3,500 | 1 | 119 | 3,213 | 34 amendments |
| 1,000, with a round trip of 1 ms | 1 | 68 | 179 | None |

The long locking checkout placed 180-197 orders a second, against 498-540 unsplit. Why one unsplit store later placed 796-832 is not known.

## With loans and wide batching

These are from before [loans](no-loans.md) and [much batching](resolved.md) were taken out.

Unless a section says otherwise, everything runs on one virtual machine with 32 cores, the clients too, and every answer is checked. Each store is three nodes of PostgreSQL 15,
with quorum commit, fsync and default settings. Foreign keys cross between the stores. A range is that of three runs.
The pipelined checkout, the locking one at 1 ms, the sale of 7,000, the point reads, the flips with no delay and the copying were timed at 7fe23a0 or shortly before.

### A sale day

pgbench orders two of 300 products (Zipf 1.0) through two routers, with unnamed statements on 768 connections. The day mixes three checkouts that never read the stock.
For every 100 orders it adds 200 product pages, 21 joins across stores, 4 amendments and a restock. Arrivals are open loop, from a cold start through three moves, a reversal and the finishes.

| Orders a second, for 60 s | Runs | Median, ms | p99, ms | Failed |
| --- | --- | --- | --- | --- |
| 1,500 | 3 | 31-32 | 65-111 | None |
| 2,500 | 1 | 39 | 161 | None |
| 1,000, with a round trip of 1 ms | 1 | 66 | 161 | None |
| 2,000, with the triggers and row security below; 1,756-1,954 were placed | 3 | 1,138-3,933 | 3,531-8,402 | None |

**The aim of 5,000 at a p99 of 100 ms is missed.** The slowest run at 1,500 had a busy host.

### Checkouts

Each runs by itself for 4 s in a closed loop, at the better of two numbers of clients, in turn with one unsplit store.

| The checkout | Unsplit, orders/s | Split | Ratio |
| --- | --- | --- | --- |
| Updates a guarded counter | 1,217-1,431 | 5,050-6,292 | 3.5-5.2 |
| Sends one pipeline | 1,827-2,062 | 4,620-5,245 | 2.5-2.7 |
| Meets four more triggers, row security, natural keys and a function in a default | 1,174-1,214 | 2,385-2,687 | 2.0-2.3 |
| Locks its stock | 1,111-1,242 | 821-902 | 0.70-0.74 |
| The same with a round trip of 1 ms, in one run | 292 | 299 | 1.0 |
| Locks it, and has ten statements to go | 796-832 | 196-251 | 0.25-0.32 |

### The flash sale

    make bench ARGS="--rate 5000"

[The sample shop](../docs/shop.md#the-benchmark) goes through a whole split at 5,000 orders a second with a p99 of 63-64 ms in two runs, and at 7,000 with 116 ms in one. No order failed.

### Point reads

    make build && scripts/with-postgres scripts/bench-reads

pgbench runs 64 clients against a moved table, for 2 s at a time.

| Thousands a second | Direct | One router | The router's CPU for each, µs |
| --- | --- | --- | --- |
| Prepared read | 239-267 | 62-72 | 78-89 |
| The same with 256 clients | 245-263 | 98-142 | 56-78 |
| Unnamed read | 144-155 | 60-71 | 78-91 |
| Unnamed write | 21-26 | 11.5-15 | 328-371 |

### Flips

In the sale day of 1,000 orders a second, 15 flips stalled their writers for 47-64 ms. With a round trip of 1 ms, on a busy host, they took 122-199 ms.

### Copying

    scripts/bench-big-table 5000000

Two stores with no standbys copy and check a table with three indexes, under 10,000 writes a second. The comparison is PostgreSQL's logical replication, with a check at rest.

| | cleave | Logical replication |
| --- | --- | --- |
| 5 million rows, four runs | 12-17 s | 22-31 s |
| The writers' p99 meanwhile, which was 5-9 ms | 13-42 ms | No change |
| 50 million rows on four busy cores, one run | 309 s | |
| The same, kept out of the kernel's cache | 594 s, and **the writers fell 18 s behind** | |

While a group is moving, its peak write rate is 19-28% lower, by `BenchmarkCapture`.
