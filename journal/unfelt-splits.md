# Can a sale go through a split without feeling it?

## Problem

A p99 of 100 ms lets 600 ms' worth of a minute's orders be slow. On 32 calm cores at 3,000 orders/s, the split made 6,100 ms' worth slow, and the time after it 6.
[The last look](after-a-flip.md) had left the worst waves untraced. **The sale now hardly feels a move or a finish. It still feels each stall, and the cold start.**

The method: each order's time by the tenth of a second, against the mover's events, the stores' slow statements, Go's execution traces and `perf`.
A connection to each store also polled `SELECT 'now'::timestamptz, 'a table'::regclass` as a prepared statement. Its answer changes just when that table's plans are dropped.

## What was found

- At 2,000 orders/s on 20 calm cores the p99 was 60 ms, and only 28 ms' worth were slow. The waves come near the machine's limit.
- A wave has only one or two cores' more work, for a few tenths of a second. But with 17 of 20 cores busy, the routers' threads wait for a core as long as they run, and a backlog clears slowly.
- A split drops the plans on its busy tables several dozen times, and they came in clusters. Setting a move up had the guards, 30 logins, the capture and a new catalog within 600 ms.
- **Joins turned a ripple into a wave.** A flip or a new catalog fails the leaders of all shared joins at once. Two failures in a row made a shape share nothing for 500 ms, so each order's page took
  a connection to three stores and a cut, which closes the gates. And slow tallies began 12 ms apart however many were under way, each on colder backends.

## Choice

**The mover rests between the steps that drop plans,** for 8 ms for each backend that has served a client in the last 100 ms, and 250 ms at most. So an idle store costs no rest.
It rests before the capture, before the keys' catalog, after the new body of `nextval`, after the foretelling, and around taking the guards off the new owner. Logins ahead of a flip are 40-50 ms apart.

**Joins keep sharing.** A failure beside a flip or a new catalog does not count. A spoilt tally starts over under the new owners, or under the new catalog if that comes within 200 ms. A shape has two tallies under way at most.

A hand-over reads the locks once, and not three times. A router with many clients gives `now()` its body when they connect, which had dropped all plans in the middle of a cold start.

| Runs in turn, 3,000 orders/s for 40 s on 32 cores | Without these | With them |
| --- | --- | --- |
| Seconds that the cores waited for their host | 121, 27, 2 | 81, 10, 4 |
| The orders' p99, ms | 1,949, 267, 188 | 334, 187, 154 |
| Ms' worth of orders over 100 ms | 30,125, 9,511, 2,388 | 16,975, 4,020, 1,405 |
| Of the last run: the cold start | 195 | 150 |
| The three moves | 0, 391, 221 | 0, 62, 73 |
| The five flips | 317, 319, 349, 345, 152 | 98, 259, 231, 296, 233 |
| The finishes | 101 | 3 |
| The five stalls, ms | 66-82 | 61-82 |
| Their hand-overs | 7-9 | 5-8 |
| The split's length, s | 26 | 31 |

Only the last pair had a calm host, and the others favour the change. The changes were not timed one by one. In one traced run each, a router's joins waited for cuts for 4-7 s in all after the two worst flips before, and for 0.6 s after.

The costs: in a busy store a move or a flip takes up to a second longer, and the new owner keeps its guards for 250 ms more.

## A lost primary, and a slow network

At 2,400 orders/s on 20 cores, a primary was killed with its supervisor after the split: that of `inventory`, and 7 s later that of `orders`. Routers followed the next after 0.8 s, and orders took up to about 1.1 s.
**The orders were back under 100 ms 1.3-1.4 s after each failover,** in that one run. The two losses cost 83 orders and 9 amendments a retry.

With a round trip of 1 ms, 2,000 orders/s did not hold on 20 cores: the p99 was 835 ms in one run. The p90 was 70-80 ms before anything had moved, and the sale never caught up after the first flip.
That was before hidden ids took tickets of their own.

## What stands in the way

- **The stall.** Open orders take 32-50 ms of it, about one order's time, and the drain 9-16. An order that meets it takes 190-250 ms, since the machine has been idle and has little to spare afterwards.
  Each flip so costs 100-300 ms' worth, and the five more than a minute may have. A shorter stall needs quicker orders, or orders that live through a flip.
- **The cold start** costs 130-150 ms' worth. Each kind of statement is learnt in turn, in 5-15 ms. Then all wait 40 ms for the hot table's watch, which drops every plan.
  A warm backend would set it in 18 ms and not 26. Setting it ahead would tax tables that never turn hot.
- A backend's first temporary table drops every plan in its store, since it makes a schema. The relay and the warming do that in a follower, which may be busy with other groups.
- Each new log segment holds a store's commits for 15 ms, every 1.5 s in the two busiest. Each router collects garbage about as often, for 20-45 ms.

| Option | Why it was not built |
| --- | --- |
| The new owner keeps its guards until the finish, or loses them before the warming | Its tables would show another access method for days, or a direct client could copy a stale table. |
| A hurried batch beside the fence | The last drain would wait for it, and then have its own fixed cost. |
| A node makes log segments ahead | The checkpointer could rename a recycled one over it, after commits have gone into it. |

## Wrong guesses

- That planning anew was most of a wave. It is a second or so of processor time. What made it hurt was that it came all at once, and what the joins then did.
- The first run's waves, at 2,000 orders/s, were those of compilers that shared its cores at the lowest priority. Without them the same build had a p99 of 60 ms, and not 115.
