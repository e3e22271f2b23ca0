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

The old code placed more because it refused the hottest row's orders, which let the others through.

## Wrong guesses

- That the entrance could wait out its line once the flip was over. Newcomers no longer asked, and passed those outside: 7.3 s in a line of 2.4. It now opens, and each keeps its place.
- That a long wait changes nothing else. It outlasted [a step of the move](bugs/order-that-outwaits-a-move-has-an-old-plan.md).

## What is left

- Ahead of a flip, another row's checkouts wait with the crowd, unless their first write names their row. That can pass 2 s if the line does.
- A line behind one slow client can take a whole pool, whose own limits then refuse other rows' work too.
