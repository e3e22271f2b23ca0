# Joins and reads that wait for nobody

## The problem

A join by key took 45 times as long as on one PostgreSQL. A [cut](cut.md) waits for the commits that are under way, then
for their prepared parts, and rests between cuts to spare the orders. No tuning of that comes near three times, so the
common statement had to do without one.

## Options

The idea is to read, then read again, and accept if nothing changed. Row versions catch an update and its undoing. But a
row that is inserted and deleted between the two looks leaves no trace, and another store can show what went with it.

| Way to rule that out | Verdict |
| --- | --- |
| Writers count their deletes, and their updates of filtered columns; the reader compares the counts | Not built. Every commit path must count, a table with steady deletes never passes, and a writer that has not yet heard of the readers is a hole |
| Writers stay invisible for longer than a reader's two looks | Not built. It delays every update |
| Count dead index entries | Not built. It depends on the plan |
| **Only trust rows that a unique key finds, and allow one other fetch, read between their looks** | Chosen. Writers do nothing, and no rate of writes to other rows disturbs it |

The price is that two one-to-many tables in one statement still need a cut.

At first it seemed to need two barriers, one on each side of the open fetch. The second is seldom needed: a transaction
that shows anywhere is prepared everywhere, so it has already left its `xmax` on the row. `models/optimistic.pml` checks that,
and fails without any one of its four rules. The same fact lets a one-table read by unique key skip its barrier, with a
probe of `xmax` in its own flight. A row that others hold for foreign keys may have a multixact there, which SQL cannot
look into, so such a row gets the barrier.

## Figures

Four separate virtual machines of 8 cores, joined by tunnels, with processors that may vary. Three hold four stores of three
PostgreSQL 15 nodes, and one has two routers, a coordinator and the load. A query straight to the store takes about 2 ms.
The designs alternated three times on one cluster, in trials of 5 s after 2 s of warm-up. The unsplit runs came first, before
the split. `shop check` passed the whole record: 631,775 orders and 57,480 joins.

    shop run ... --load uniform=1000,conns=96 --load join-key=200,conns=16

Half of these joins ask for an order that is still being written. p50 in ms, in the order of the runs:

| Join of one order over three stores | Beside 20 orders/s | Beside 1,000 orders/s | p99 there |
| --- | --- | --- | --- |
| Unsplit, straight to the store | 2.1 (one run) | 2.0, 1.8, 2.0 | 5.0, 4.0, 4.3 |
| A cut | 31.6, 30.4, 34.5 | 37.3, 38.3, 40.0 | 96, 114, 106 |
| Two looks, then evaluate (commit 46fdae2) | 7.6, 6.7, 6.5 | 7.8, 7.5, 7.4 | 29, 13, 14 |
| **Evaluate beside the second look; begin the barrier early for a key that lately had no row** | 5.7, 5.5, 5.9 | 5.7, 6.1, 6.6 | 13, 12, 15 |

The cut's rows are the last design with its first try switched off. Evaluating beside the second look gave 5.7 and 7.4 ms
by itself, in one run. It did little under load, because the join for an order that does not exist yet waits for a barrier.
Under load, about one look in 200 found a change and was run again, and none ended in a cut.

| Orders/s from 128 connections, with 7,000/s offered | Runs |
| --- | --- |
| No joins | 3,626, 3,287, 3,290 |
| 200 joins by key a second, by looks | 3,328, 3,455, 3,498 |
| The same by cuts | 3,023, 3,015, 2,776 |
| 200 joins of the newest 20 orders a second, which take cuts | 2,809, 3,145, 3,483 |
| No joins, and no barrier | 2,806, 3,460, 3,552 |

| Four reads of an order, two of them by unique key, beside 1,000 orders/s | p50, ms |
| --- | --- |
| A barrier for each | 22.6, 23.8, 20.6 |
| **A probe for those by key** | 12.0, 10.0, 11.6 |
| No barrier | 5.7, 5.1, 5.9 |

## Targets

- A join by key within three times the unsplit latency: 2.7 times when the stores are quiet, and 3.05 times under load, by
  the medians. That is at the line, not under it. It is three round trips to the stores against one.
- Cuts cost orders at most 5%: joins by key no longer take any, and their cost is lost in the spread. The same joins by cuts
  cost 17%, 8% and 16%. Those of the newest orders cost 23%, 4% and nothing. So where cuts are taken it is still missed.
- The barrier adds at most two round trips: none for a quiet row read by key, and the checkout no longer shows its cost.
  Any other read of a crossed table waited 4.9-5.7 ms on average under load, which is three round trips and the rest of a
  commit. That is still missed.

## Glances

Vendure sends about 70 statements an order that span stores, and most have two or more one-to-many tables. Each took a cut.

The hole that rules out a second open fetch is a row that comes and goes between two looks. That needs two transactions, and a
snapshot says how many have ended: its `xmax` less the number still running. So a *glance* looks at everything, then at everything again, and stands if
the versions match and at most one transaction has ended in each store with an open fetch. A listing of the prepared parts rides in the second look in place
of the barrier. It must come before a snapshot, and a statement's comes first, so a function takes another one after the listing. `models/glance.pml` fails without
any of the three rules.

| Also considered | Why not |
| --- | --- |
| A child's insert leaves its `xmax` on the parent, so the parent could vouch for its children | Disabled triggers, the replica role and stand-ins leave none |
| The final query reads the home's tables in place, as the one open read | The second look must then follow it: three round trips where a glance has two |

A busy store defeats a glance. A plan then does without for 32 runs if it has one open fetch, and takes a cut if it has more.

| Round trips to the stores, one after another | Floor | Before | Now |
| --- | --- | --- | --- |
| A condition that never holds | 1 | Whole tables, on a cut | 1 |
| Rows by key that the transaction has written | 2 | 4, with a barrier | 2, and no second look |
| Rows by key, inside a transaction | 2 | 3 | 2 |
| The same with a one-to-many table, in quiet stores | 2 | 3, and a barrier | 2 |
| The newest 20, in quiet stores | 3 | A cut, then 4 | 3 |

These are counted from the code. The floor is one for each step of keys and one to evaluate. The second look goes beside the final query, or ahead
of it in the same flight.

Two Vendure shoppers on four stores made 1,725 such statements and one cut; 8% of the tries were repeated. The only timing is rough: the best of 150 runs
on a machine at a load of 200, from one client, over 60,000 orders.

| Join, ms | One PostgreSQL | Through a router |
| --- | --- | --- |
| By key, two stores; three | 0.35; 0.48 | 1.18; 1.46 |
| The newest 20 | 0.53 | 2.21 |
| 10,000 listed values, best of 12 | 99 | 223 |
| The same with a new length each time, which the router must parse | 151 | 695 |
