# What gave way at scale

[Scale](../docs/scale.md) has the present figures and the machines. This is the order in which things broke. Figures
marked *shared* are from one 32-core machine that other work kept at a load average of 100-500, and are rough.

## Leases cost routers times stores

100 idle routers on four stores took 1.1 cores of each store, and held 200 connections to it (*shared*). Every router
renewed a lease on every store eight times a second, in two round trips, with a second connection for notifications. At
300 routers and 150 stores that would be 375,000 replicated writes a second, to do nothing.

| Option | For | Against |
| --- | --- | --- |
| A coordinator gathers the renewals into one write a store | One write a store | A router that is cut from a store but not from the coordinator looks alive, and keeps its locks. Not built. |
| The primary's supervisor gathers them | Saves a connection a router | An external store has no supervisor, so there would be two paths. Not built. |
| A longer lease | One constant | A failover waits the lease out, and P5 has no room. |
| No lease on an unused store, but a connection that listens | The router's picture stays fresh | Still a connection for each pair, and each step of a flip wakes them all. Not built. |
| One connection and one round trip | Halves the connections | Built. CPU did not measurably fall (1.4 cores a store under heavier noise): the replicated write is the cost. |
| **No lease and no connection on an unused store** | Cost follows use | Built. Such a store fell to 0.33 cores and 39 processes, from 1.1 and 240 (*shared*). |

Resting needs no new argument, because it is a lease that has run out. `models/lease.pml` checks the one new order: stop
relying on the lease, then delete the row. The work was in what a router knew without asking. It must know which stores
are seeded, so it never rests on one that is not. It must know every owner for a `REPEATABLE READ` snapshot and for
`VACUUM`, so those wake all stores. A router that uses a moving group keeps a lease on the target too, or its login there
would fall inside the stall.

Writing the one round trip showed that a renewal whose wait for the standbys had been cancelled still counted. It no
longer does.

## Every router read the catalog for itself

Creating 420 tables through one of 100 routers took 259 s, since each change ran the catalog query 100 times. One router
now runs it and leaves a compressed copy in an unlogged table. The same load took 28 s (*shared*, one run each). The claim
on the copy is a row with a time, not a lock, so a paused router delays the others by a second at most.

## Work that grew with the square, or in turn

- Dropping old decisions listed every store for every decider. It now lists those named in a decision or a mark.
- Stores were seeded one after another under the lock that keeps DDL out, 3.5 s each for 420 tables. Those that wait now
  share one dump: 40 groups moved to 40 new stores in 22 s (158 tables, *shared*).
- Each control member parsed 57 KB of metrics from each router every 2 s, a third of a core at 100 routers. It now asks
  for six metrics.

## One hitch ended a flash sale

The first four rehearsals never left the unsplit store. A sale of 2,000 orders/s that ran at a p99 of 85 ms fell to about
90 and stayed there until the load stopped. Over 200 sessions were queued for stock rows inside PostgreSQL, which serves
such a crowd slowly and out of order: one had waited 114 s. The crowd kept the batches from their rows, and the
mover from its table lock.

| Guess | Change | Outcome |
| --- | --- | --- |
| The mover's lock throws parts out of their batches, and they feed the crowd | Parts retry behind a table lock, and leave one at a time | Wrong: in the next run the collapse came 18 s before the move. Kept, though no test shows a gain. |
| One foreign key error makes the order's insert run at once for 5 s | A statement is doubted only above 1% of failures | Right. The sale now lived until the move. |
| A new catalog makes routers forget which inserts belong in a batch | They remember; updates that run alone queue in the router | Still collapsed. |
| A probe gives up after 50 ms behind the mover's lock, and its whole flight then locks rows at once | A session that holds nothing flies again | Real, and has a test. Still collapsed. |

Three of those four rounds went on reading code. One goroutine dump and the counters of deferred statements said more.
What is left, by reading and by those counters: no insert is deferred between a stand-in's listing and its installation,
and afterwards an insert with an unchecked parent cannot go in the decider's own store. So `orders` cannot start to leave
the store that has `stock` while a large sale runs. A batch could lock those parents in one call ahead of its inserts; that
is not built. The rehearsal moves the groups at 100 orders/s.

A first fix for logins made things worse. Two look-ups at a time spared the store 64 connections a router, but on
a slow store 5,748 logins queued in one router, most of them abandoned. Logins that wait together now share one query.

## Logins that start again never finish

300 routers that started together on 40 stores made 36,000 logins, gave each up after a second and began another. The
stores' machines had 95,000 sockets open, and three minutes later a command still could not reach a store. Only reaching a
node is now limited to a second, and a login gets ten. Routers beyond 32 also search more slowly, so that a standby is
polled at most 1,280 times a second. The same start then settled in about 85 s, on five machines with 24 nodes each.

## A sale spread over many routers

On that cluster 1,000 orders/s failed through 300 routers (at most 50/s were placed) and through 30. The cause was not
established. The stores' machines had 4.5 of 8 cores busy with no load at all, and `pool.size` had fallen to 8. One suspect
is in the design: each router decides for itself that a table is hot, from its own transactions meeting on a row, and with
four connections a router they hardly meet. A signal that needs no meeting, such as a counter update that took long, is not
built.

## A coordinator that comes back

Both rehearsals ended with most orders failing. In the first this was put down to two promoted standbys sharing a machine.
That was wrong, or not all: the second had room, rode out the coordinator's pause in 2 s, and collapsed when it woke. The
decider logged 2,324 refusals in 10 s for transactions that were already aborted. The coordinator had read the parts that
were waiting in its sockets, and found each dead one by halving its batches, while routers sent it new work. Dropping a
part whose connection is gone, or asking the decider which ids are settled, should end that. Neither is built.

## Measurements that were wrong

- The first curve against stores used 1,600 rows a store. Its updates met often enough to count as hot, so all went through
  one coordinator. Its routers also shared machines with the stores. It was discarded.
- Routers pinned to one core of an eight-core machine did 22,000 reads/s each up to four, and 105,000 with eight. The three
  machines of the stores behind them may have been the limit, so that curve was run again on one-core machines.
- A second curve against stores, with sixteen on a core each of four larger machines, did 44,080 updates/s, 82% of linear.
- The first check of the rehearsal reported a million unexplained orders. It had been given five of the nine records.

## The targets, and how 0.1.0 met them

| Target | Verdict |
| --- | --- |
| 55,000 transactions/s with 5,000 orders/s among them | Carried, without errors |
| At a p99 of 100 ms | **Missed:** 122 ms for all, 168 ms for orders |
| Groups move under that sale | **Missed** for the start of a move. Reversals, flips and finishes ran at the peak. |
| Normal p99 within 5 s of a loss | **Missed:** 3-6 s in the better run, and a coordinator's return stalls the sale |
| No write stalls for over 2 s (P5) | **Missed** |
| Throughput at least 80% of linear | Met up to 8 routers or stores. At 16, met for routers and at the line for stores. |
| Flip stall flat | Met up to 12,000 clients and 64 routers; three times as long at 300 routers |
| At most 64 KB a router for an idle connection | Met: about 24 KB |

## The two peak days

Run 2 is at commit ecb0d1a. Run 1 is at 9d3b819, without the small machines, so its standbys were crowded and two promoted
ones shared a machine. A p99 here is the median of the p99s of each second, with the worst second in brackets.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Three flips, before the peak | 54-112 ms | 75-102 ms |
| Reversal and flip, at the peak | 175, 157 ms | 169, 163 ms |
| Peak while reversible: p99 of all | 283 ms (783) | 248 ms (477) |
| Peak after the finish: p99 of all | 140 ms (394) | 122 ms (196) |
| The same, orders alone | 172 ms (609) | 168 ms (345) |
| P1, P3, P4, P6, P7 | Held | Held, over 14.9 million operations |
| P5 | Broken | Broken |

Three more 16 s trials on run 1's cluster were worse. Two had an order p99 of 243 and 695 ms, and one refused 4% of the
orders. Point reads kept a p99 of 14-17 ms and updates 24-32 ms. No run had direct writes, so none tested P2.

The next table gives the time until the orders' p99 was within 1.5 times of what it had been. The last three faults were
network cuts in run 1, and pauses in run 2.

| Fault | Run 1 | Run 2 |
| --- | --- | --- |
| Inventory's primary is killed | 10 s | 6 s |
| A router is killed | 3 s, and a 2.5 s stall when it returned | 5 s |
| The coordinator is killed | 9 s | 3 s |
| Orders' primary is cut off or paused | 13 s | 4 s |
| A router is cut off or paused | Not within 25 s | Its own clients wait 8 s; the others see a p99 of 0.7 s as it wakes |
| The coordinator is cut off or paused | Not before the run ended | 2 s; but from its return **most orders failed until the run ended, 13 s later** |

A coordinator that returns now [drops the orders that routers have given up](batches.md#what-is-left). That has not been
measured at the peak.

`shop run` applies P5 to a whole run. Single writes took up to 4 s in the first seconds, when 33,000 transactions/s met idle
pools, and orders up to 3.5 s while the moves were set up.

With the first design for hot rows, one coordinator and one connection decided a sale, and they drained a backlog at about 5,500 orders/s in run 1.
A sale of 2,000 orders/s collapsed when a move began for a group that shared a store with the hot table.

## Throughput, flips and hundreds of routers, with 0.1.0

Stores were three nodes of PostgreSQL 15 with quorum commit and fsync, and `shop run` made the load. A point read through a router took 3 ms at
light load, and one-core machines differed in speed by up to 3.5 times.

### The set-up of the peak day

The shop has 420 tables in nine groups on ten stores, five routers and 12,000 connections. Each second brings 42,000 point
reads, 8,000 single-row updates, 5,000 flash-sale orders sent a statement at a time, and 64 probes of the promises, five of
them joins. The machines have 159 cores, of which 24 make the load:

| Machines | Run | Cores busy at the peak |
| --- | --- | --- |
| 4 of 8 cores | The primaries of the first store, orders, inventory and billing | 18 |
| 3 of 8 cores | Six other primaries | 14 |
| 2 of 8 cores, 12 of 1 | Standbys | about 9 |
| 5 of 8 cores | Routers | 16 |
| 1 of 8 cores | A coordinator and a mover | 2.1; the coordinator 1.2 |
| 3 of 1 core | Control | 0.2 |

Six groups have left when the run begins. Orders, inventory and billing then move together at 37,600 transactions/s with 100
orders/s, and the load rises once they have flipped. Billing is reversed and flipped again at the peak, and six faults of 8 s follow.

### Throughput

Each of 16 one-core machines ran a router and a store's primary, and only one of the two was loaded at a time. Standbys
shared four eight-core machines. Figures are operations done a second under more load than fits: the median of three 3 s
trials on different machines, with the range.

| Machines | Point reads, by routers | Of linear | Updates, by stores | Of linear |
| --- | --- | --- | --- | --- |
| 1 | 2,408 (2,052-7,302) | | 2,462 (1,508-2,493) | |
| 2 | 6,991 (5,670-9,841) | 89% | 5,001 (3,340-5,022) | 116% |
| 4 | 14,500 (10,977-14,788) | 92% | 8,160 (6,125-10,057) | 95% |
| 8 | 27,095 (22,440-31,705) | 86% | 17,588 (15,112-19,670) | 102% |
| 16 | 52,421 (46,545-57,657) | 84% | 29,304 (27,449-32,191) | 85% |

Linear is counted from the mean of the three single machines, which is a rough base. From their median, 16 stores reach 74%.
The faster stores came close to the 2,500 updates/s that each was offered, so those figures may be a little low.

### Flips

A group under 600 transactions/s was flipped back and forth. These are the stalls that the mover saw.

| Routers using the group | Clients | Flips | Median | Longest |
| --- | --- | --- | --- | --- |
| 1, 4 and 8 of 11 | 96 | 10 each | 57, 62, 57 ms | 68 ms |
| 3 of 11 | 96, 1,200 and 12,000 | 10, 10, 6 | 54, 50, 59 ms | 76 ms |
| 4, 16 and 64 of 300 | 96-256 | 6 each | 83, 91, 80 ms | 114 ms |
| 150 of 300 | 600 | 6 | 129 ms | 152 ms |
| 300 of 300 | 1,200 | 2 | 222 ms | 257 ms; 17 writes timed out after 5 s |

### Hundreds of routers

300 routers shared five machines, and the 120 nodes of 40 stores shared six. A router holds a
[lease](../docs/architecture.md#leases) only on the first store and on those that it uses.

| What | Figure |
| --- | --- |
| All routers start at once | About 85 s until the cluster answers |
| `cleave status` | 0.4 s |
| `CREATE TABLE` | 10 s |
| The first store's machine, with 300 leases and no traffic | 3 cores, 1,200 sockets |
| A coordinator; a control member | 0.6-0.7 cores; 0.1-0.6 cores |
| 30,000 transactions/s | Did not fit: the stores' machines were half busy with no traffic |
| A sale of 1,000 orders/s through 30 or 300 routers | **Failed**, at 50 orders/s or fewer |

P5 broke at this size, and no other promise.
