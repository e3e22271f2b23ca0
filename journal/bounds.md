# Showing an id with no replicated write

## Problem

An id that a client has been shown [must survive a failover](bugs/id-of-open-transaction-is-given-twice.md). A sequence logs 32 values ahead, so in a sale nearly every
shared pipeline passed that, and waited for the standbys. An order had one such write in a row, or four if each insert returns its id, and those under a ticket held up all later tickets.

## Options

| Option | Result |
| --- | --- |
| Have PostgreSQL log further ahead, by changing the step or the cache for one draw | On paper: `log_cnt` never passes 32, so the next record takes the value back. |
| Ids leased to routers | They come out of order. |
| Wait at the commit that stores the id | That may be another router's, which cannot know. |
| **A bound in a table, to which the next primary raises the sequence** | Chosen. It [had lost](order-costs.md) because a direct client could draw before the raise. |

## Choice

A router's replicated write returns each sequence's *ceiling*. If the sequence is fast, that is a bound about 2 s ahead, which `cleave.keep_draws` has put in `cleave.bounds`. A bound in use is renewed
in the background. After its draws a pipeline only asks whether the sequence is still under the ceiling. `models/bounds.pml` checks this, and three broken variants fail it.

**A bound ends by itself.** It goes with the sequence's file and with `cleave.last_setval`. If either has changed in the log that survives, then so have all the draws that the bound covered, since each was checked
before that change. So a `RESTART` or a `setval` is never undone. The same goes for a prepared transaction that has the sequence locked, which would otherwise block the raise for good.

**Nobody draws before the raise.** A connection outlives its server's promotion, so closing `pg_hba.conf` is not enough.

| Who | What stops them |
| --- | --- |
| A new login | `pg_hba.conf` |
| A direct client of the standby, also in mid-login | The node ends it, if the store has any bound. |
| Routers, movers and coordinators | `cleave.promoting`, for which they take the node for a standby. One reload lifts both. |
| A login trigger, fired by cleave's own user | `event_triggers` is off until that reload, and the node ends a login that is under way. A default that turns it on for a role or database stops new bounds. |
| A subscription's worker, or a preloaded library's | Such a store gets no bounds. Nor does an external one. |

`default_transaction_read_only` would have needed no disconnection, but a client can override it. A node of format 10 raises nothing, so a primary [allows bounds](bugs/old-node-is-promoted-past-a-bound.md)
only while it knows every peer to be of this release.

A shared pipeline no longer commits its own replicated write. That way had [won narrowly](sale-day.md#what-lost) over a separate write, which stores with no bounds now have.

## Gain

`blind-orm` from 128 clients, over three stores of three nodes on four shared cores, one run of 6 s each. The writes are the logs' messages, less those of an idle cluster.

| | Before | After |
| --- | --- | --- |
| Replicated writes for ids, for each order | 0.46 | 0.02 |
| Orders a second | 675 | 838 |
| Median; p99, ms | 171; 283 | 135; 222 |

## Costs

- A failover leaves a gap of about 2 s of ids in a busy sequence, and 100,000 at most. A sequence under 64 draws a second, one that cycles and one near its end get no bound.
- Each `setval` in a store ends all its bounds, so the next id of each sequence waits once.
- A sealed standby logs in to the application's database, while the election waits for the leases. Ending its clients delays a promotion by 35-45 ms on a machine with 2,000 processes, which it lists.

## Checks

`id-under-a-bound-is-given-twice.py` fails if the node admits clients before the raise: a direct client of the standby got 2,014 after 2,040 had been shown. `bound-is-forgotten-in-a-crash.py` covers a store of one node.
With 420 tables on four shared cores, a killed primary stalled a writer for 0.87-0.91 s when every sequence had a bound, and 0.78-0.87 s when none had, in three runs each.

`shop chaos --targets primary --rounds 14 --seed 5`, with kills, pauses and switchovers, kept P1-P4, P6 and P7 on four shared cores, where it wants eight. **P5 broke in two rounds.** In one, of 2.03 s, the store had no bound
and was back after 1.06 s; the rest is not traced. In the other, of 2.7 s, a second cluster was starting on the same cores, and 0.29 s went to shutting clients out. The login has since moved out of that time.
