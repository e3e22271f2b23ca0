# What makes a sale stall at its start, at a failover and as it sells out?

All runs are single ones of the shop on 18 machines. A round trip took 1.5-3.4 ms idle and a one-row commit 10-15 ms, and both drifted
within minutes. So a change counts here only if a stage's time, or a crowd in a goroutine dump, went away with it.

The tool was a poller that fetched the goroutine profiles of a router and the coordinator every 40 ms, and printed one line of counts by
stack. It slows what it watches, by up to a third. It showed in one run each cause below, none of which reading had found.

## The cold start

| Where the orders waited | Cause | Change |
| --- | --- | --- |
| 160 of a router's 200, for 700 ms, for a connection | Each took the first store's `now()` on a guess, so the store started 500 backends, and the coordinator's first query took 230 ms. | Nobody guesses in a crowd. |
| The rest, for a second, for a row | A router's first seven orders began before there was a rush. They locked their rows, and then queued for connections like everyone else. | Their updates are deferred too, and they commit with the update last. |
| After each new catalog, 120 ms | The same guesses again | The same |

These were made together. At 3,000/s the cold start's stall went from 969-1,322 ms to 272, and the whole run's p99 from 804 to 259.
A first run on new machines once stalled for 4.2 s, and with 1,000 connections took 90 s to catch up. That was before these changes.

With 33 routers on the three routers' machines, the cold start took 10 s: each acted as one of three, and the coordinator's login
waited 2.5 s behind theirs. The limits on logins, on pipelines of rehearsals and on what counts as a crowd are now shared out among the routers.
That gave 3.6 s, and a batch's decision took 30 ms and not 42. **It is still not enough**: an order then takes 200 ms, so 1,000 connections never catch up.
Each router rehearses by itself, so the store's work grows with their number. Sending rehearsals through the coordinator would bound it, for one more hop. That was not built.

## Flips

Followers had been warmed with a query that lacked its parameters' types, and failed. Definitions are now read from the follower while the
flip holds writes, and what a store says of a statement outlasts the flip. The slowest order of a flip went from 380-520 ms to 320-400, at 3,000/s.

I had named letting open orders cross a flip as the next gain. The dumps say otherwise. `billing` is an order's last statement, so its flip
already waits for little but commits, and its slowest order is only a tenth faster. Of a flip's 400 ms, about 100 are the order's own, 60-130 the wait
for open ones, 75-130 six replicated writes and a drain in a row, and 100 the convoy afterwards. Crossing would save 50-80, and would have to
carry ids, disturbances and definitions between stores. It was not built.

## The pace of batches

| Rule | `blind-orm`: wait for the turn, ms | `blind-two-stores`: to prepare, ms | Its orders/s from 1,020 clients |
| --- | --- | --- | --- |
| Start at 9/8 of the serial step's mean time, which is capped at 40 ms | 21-24 | 147 | 2,900 |
| **Start when the batch would be ready just as that step falls free** | 7 | 26 | 4,200 |

With the first, a queue that had formed at the turn shrank by an eighth of a batch at a time. The machines were also quieter in the second row:
`blind-orm`'s decision took 13.5 ms and not 21.

`COMMIT PREPARED` is a second serial step, since batches must show in order. While one store's standbys were slow, 16 decided batches stood behind each
other, and a 3,000/s sale fell 3 s behind. A batch now keeps its rows' turn until all but the last batch ahead have finished, for 30 ms at most.
The pile has not been seen since, but I could not make the standbys slow again on purpose.

Not waiting for the standbys at `COMMIT PREPARED` would take 5 ms off every order. After a failover a direct client could then miss an acknowledged
write, and a decision could be dropped that is needed again. It was not built.

## A lost primary or coordinator, at 5,000/s

The heirs have 2 cores. Each figure is the slowest order, in ms.

| | Coordinator paused | `inventory` loses power | `billing` cut off | Failed orders |
| --- | --- | --- | --- | --- |
| At first | 2,260 | 3,525 | 3,999, behind a backlog | 114,663 |
| Commits in doubt share their question; routers wait for the coordinator; only full batches are a backlog | 1,679 | 2,725 | 2,332 | 0 |
| Five logins to each heir and not fourteen, each greeted only when needed | Not run | 2,092 | 1,826 | 0 |

- Each commit in doubt had asked the decider on a connection of its own, up to 64 a process.
- While no node was the primary, no coordinator reached the store. After 300 ms routers took that for a coordinator's fault, and batched by themselves.
- The door took a wait of 60 ms for a backlog. Slow standbys make that wait too, and then larger batches are the cure. It cut goodput to 400/s.
- Eighty logins to a standby delayed its election, and eighty greetings its first transactions. The promotion came 150 ms sooner without them.

Of the last 2.1 s, 1.15 pass until the promotion is seen, and 0.75 go to cold backends and the held orders on two cores. **So P5 has no slack at this load.**

## Selling out

Thirty products were cut to 500 units in a 5,000/s sale. About 1,350 orders became holders, and some waited 9 s.

My first guess was the limit of 1 s on waiting for rivals, so I let only one update a router give up at a time. That changed little.
The cause was the last unit: an update that would leave too little for another went to lock the row at once, and so did all who came while it queued.
With one of those at a time too, a router had 12 holders and not 449, and the slowest order took 2.3 s.

## One machine

A small sale's median was 133 ms on an idle 32-core virtual machine whose host was busy, with half of all CPU time stolen, and 45 ms confined to 10 cores.
Twenty-five Go processes each woke 32 threads to look for work. With four each, the demo took a third less CPU, and its median was 16 ms against 31.
A dev cluster now shares the cores out.

## Where that leaves the whole split

The runs in [the benchmarks](earlier-figures.md#the-flash-sale) are of `6b1752f` on 18 machines and `fd2ebe9` on one. Other machines of the same cluster ran fault
tests beside most of the former. The disturbances were measured as the changes above landed.

| | One machine | 18 machines |
| --- | --- | --- |
| An order's median, ms | 21-25 | 90-135 |
| A stall, ms | 120-150 | 300-600 |
| The highest rate within a p99 of 100 ms | 3,671-5,649 | None |

So the limit is round trips and not processor time: 20 of them at 4 ms leave no room for a flip. On 18 machines 10,000/s did not keep up even after the split (9,215 placed).

A checkout that reads after its updates has a cold start of its own. Its first orders lock their rows, and each must then wait until all tickets on both have
been spent. The members behind it are promoted after each such holder, so 21 of them took 18-25 s. Promoting less often would shorten that. It was not tried.
