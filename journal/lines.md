# How can a hot row's line keep all its waiters?

**Problem.** Holders were [refused after 1.3 s](crowds.md), and deferring transactions after 3 s of full batches. One PostgreSQL refuses neither. The refusals did three jobs:
they left connections for other work, let flips pass, and kept a router from crawling. Each now has a wait in its place.

| Job | Option | Verdict |
| --- | --- | --- |
| Flips | Count a crowd by row, and refuse as before | It cures only the quiet row. Not built. |
| | Let the router's entrance wait with no limit | It took a line's length from that router's own waiters, and needed three of those. A hundred routers never have that many. Not built. |
| | **The queue keeps the entrance** | Chosen. It knows every line. It costs a round trip, only while a flip has been asked for and only to kinds that lock hot rows. |
| | Refuse in the hold, as a last resort | Removed. A flip that cannot pass says so, and `--evict` is the operator's choice. |
| Connections | Refuse a row's orders once they have most of a pool | One client that pauses for 2 s would fail them. Not built. |
| | **A quota, at the first statement** | Chosen. It is in force only while waits keep ending, so it cannot close a cycle with an idle client. |
| Crawling | **The door has a line** | Its limits are as they were. |

The entrance has a window, and does not just open while the line is short. A line shows its length late, and by then a whole pool is inside.

## Measurements

One run each, on six cores of a busy machine, with 20,000 past orders and a whole split. Every row was offered two to three times what it could serve.

| Day | Failed before | After | Orders placed a second |
| --- | --- | --- | --- |
| Half lock their rows; 128 clients, 500 a second | 65 | 0 | 244, then 204 |
| Triggers and policies make all of them holders; 768 clients, 400 a second | 15,622 orders, and 922 others | No order; 765 others, which the pool refused at the cold start | 135, then 121 |

The old code placed more because it refused the hottest row's orders, which let the others through. Once the pool had stopped shedding too, the second day failed nothing.

At full size on 32 calm cores, three runs of the locking day at 700 a second failed nothing. They placed 375, 426 and 444 a second, so the p99 of 23-29 s is the load's own queue.
With all the later fixes, at 11207c06, three more placed 395, 426 and 428, and three through 100 routers at 500 a second had a p99 of 1.8, 0.9 and 2.7 s. None failed a transaction.

These ran in turn with 523df884, which still refused:

| Day | 523df884 | 11207c06 |
| --- | --- | --- |
| Blind orders at 2,500 a second: p99, ms | 138, 141, 103 | 94, 161, 105 |
| All seven schema additions at 750: failed orders | 9,923, 9,731, 8,162 | None |
| Placed a second | 513, 516, 574 | 432, 363, 417 |
| Product pages' p99, s | 6.6, 5.1, 3.8 | 27, 34, 28 |

So waiting costs an overloaded sale about a quarter of its orders, and the pages that share its pool wait five times as long. The host withheld the most in the second pair.

After 10 s at twice what the rows could serve, from 768 clients, the next 4 s at a low rate had a median of 15 ms and a p99 of 222, against 16 and 87 before. That is one run on the six cores.

## The other timers

| Timer | Now |
| --- | --- |
| A ticket's or a claim's second, while its transaction is in a line | A line that moves renews it. |
| A member's 5 s for a store, and 1 s for a moved table | They ran from its arrival, so after a long wait for its row one late batch refused it. They run from the first such batch. |
| A draw's second | [It waits](bugs/order-that-draws-as-a-primary-dies-stays-deferred.md). |
| The pings, and a keeper's reach | See [keeper](keeper.md). |
| A report's second; a row that cannot be looked at for 1 s; a watch's second | They stay, and can fail an open ticket on a starved machine. No traced run met one. |
| A roamer's 1-5 s, and a prepared member's 30-45 s | They stay, as the manual says. |

## Wrong guesses

- That the entrance could wait out its line once the flip was over. Newcomers no longer asked, and passed those outside: 7.3 s in a line of 2.4. It now opens, and each keeps its place.
- That a long wait changes nothing else. It outlasted [a step of the move](bugs/order-that-outwaits-a-move-has-an-old-plan.md).

## What is left

- Ahead of a flip, another row's checkouts wait with the crowd, unless their first write names their row. That [passes 2 s](bugs/quiet-rows-order-waits-for-a-flip-beside-a-crowd.md) if the line does.
- A line behind one slow client can take a whole pool, whose own limits then refuse other rows' work too.
