# How do checkouts that lock their stock get through a split?

Nine shops in ten lock their stock. A day in which half of the orders do so failed hundreds at 300-700 a second. The hottest row is in three orders of ten, so at 700 a second it has 109 holders
a second and a batch now and then. **A holder's stay must average under 8 ms, in the slowest phase of the split too.**

**Method.** Twenty cores of one machine run everything, beside twelve busy ones. A build with a span around each statement, flight, barrier and request to the queue gives the times. They are of transactions on the hottest row.
A replicated write, W, takes 0.9 ms there, and the least flight 0.1. The machine's speed varies by a third between runs, and each figure is from one run unless it says more.

## Where the stay went

| Under the lock of `locking-long`, ms | Before | After | One store |
| --- | --- | --- | --- |
| The hand-over, and the client's ten round trips | 1.1 | 1.1 | |
| Seven other statements, one flight each | 3.6 | 3.5 | |
| A count of its own lines | 0.9, and 1.4 in a day | 0.4 | |
| A replicated write in the store that it has only read | 1.2, and 1.7 in a day | 0 | |
| Prepare, then decide | 2.0 | 1.9 | |
| In all, from the rate | 8.7 | 7.4 | 3.1 |

## Each change

| Change | Gain | Why it is right |
| --- | --- | --- |
| A holder begins the replicated write that keeps its reads when it has read, not when it commits. | 1.2-1.7 ms | The commit still waits for it. |
| A query of [its own new rows](../internal/router/deferral/own_rows.go) has no barrier. It used to run 1.5-2 times, since the table nearly always has some commit under way. | 0.5-1 ms | Only a row that was loaded with the keys off could be missed. The commit looks for one, and fails with `40001`. |
| [A lock by key, and an update of a locked or own row](../internal/router/exec/held.go), have no barrier. Nor has an insert whose parent it has locked. | 3-4 listings, where one early commit has left the hot table crossed. Not timed. | A lock that finds its row has the newest version. One that sorts several [has a barrier](bugs/holder-sees-all-of-a-commit.md). |
| A deferred statement's check skips its function while nothing has been disturbed, and no longer plans a query each time. | 0.3 ms to 0.1, once or twice in a stay | The condition is the function's own. |
| Only the next holder keeps its other rows clear. | See below | Any order is. |
| A holder names the rows that it is likely to lock next, from its order's lines. | See below. It had waited 1.4 ms on average for its second row, with its first. | A wrong guess idles a row for 25 ms. |

## Rules for the queue

The queue's simulation had the day's mix, with stays of about 8 ms. These are the 90th and 99th percentiles of all orders in ms, at 700 a second, over three or four seeds of 10 s.

| Rule | |
| --- | --- |
| In order of arrival | 131; 410 |
| Blind orders gather for 25 or 40 ms behind holders | 122; 580 and 146; 484 |
| **Only the next holder keeps its other rows clear** | 97; 339 |
| That, and they gather for 10, 25 or 40 ms | 94; 442, 90; 388 and 79; 217, and slower at lower rates |
| **That, and likely rows are kept clear** | 70; 169 |

Gathering gains nothing, since a batch already takes all who have come during the holders' line: the longer that is, the fewer the batches. That stops at 75 ms, when they pass the line.
A row that cannot keep up thus gave a tenth of its time to batches. Blind orders now wait up to 225 ms where holders far outnumber them, and in the simulation such a row serves 97 holders a second, not 90.

## Refusals

Nearly all failures came of flips. A row that falls behind collects an application's whole pool, which makes a queue of a second. No hold can wait for that, so it [refused the queue](crowds.md).

| Option | Verdict |
| --- | --- |
| Waiting holders leave their groups, and take their deferred inserts to the new owner | Each answer was checked against one store's disturbances, sequences and claims. Not built. |
| **One that has written nothing waits outside its groups** | Chosen. A flip does not notice it. |
| **The others wait [at their first statement](lines.md) while the queue is long** | Chosen. The row is as busy with 120 ms of queue as with a second. All orders share the wait, so with 128 connections it is 200 ms. |
| Open that door whenever the oldest wait is short | Not built. The wait shows 100 ms late, by when the whole pool is inside again. So it goes by the number that wait, times their recent pace. |

That door had been turned down because a router cannot tell at the first statement who will queue. It need not. It holds back only statements after which an eighth of the transactions have lately locked a hot row, so a blind sale with a few holders is left alone.

With 30 clients on one row, four flips failed 111 orders before and none after: [the script](../test/finds/sale/flip-refuses-holders-that-only-queue.py).

## Figures

**The aims are missed: 700 orders/s, and 0.45 of one store for two of the three kinds.** Three runs of f25cfd50 alternated with 6b39bc26 on an AMD EPYC with 32 slower cores. Each offered 700 orders/s for 40 s, of which the split took 26-35.
It then ran each kind for 2 s, with 8 clients on one store and 24 through the routers.

| | 6b39bc26 | f25cfd50 |
| --- | --- | --- |
| Orders placed a second | 410, 437, 398 | 412, 413, 440 |
| Orders failed | 1,220, 1,182, 1,207 | 0, 15, 22 |
| `locking-long`, over one store | 0.26, 0.21, 0.24 | 0.32, 0.36, 0.33 |
| `locking-returning` | 0.21, 0.22, 0.23 | 0.26, 0.28, 0.28 |
| `locking-mutex` | 0.38, 0.35, 0.34 | 0.50, 0.51, 0.52 |

Both builds fell 6-7 s behind. The old one kept its rate by refusing the hottest row's holders, which lets the other orders through. Why the new one still failed some was not traced.

These are all the runs at 700 orders/s on the twenty cores. A client's own round trip tells how fast the machine was.

| Build | Length, s | Round trip, ms | Placed a second | Failed | p50; p99, ms |
| --- | --- | --- | --- | --- | --- |
| The first four changes | 30 | 0.12 | 694 | 350 | 590; over 2,000 |
| All, and the door | 45 | 0.07 | 702 | 0 | 13; 148, and 64 once split |
| The same, with five times the past orders | 60 | Not traced | 586 | 20 | 8,171; 10,433 |
| That, with a crowd only while no flip could pass it | 40 | 0.12 | 597 | 0 | 1,282; 8,604 |
| f25cfd50 | 60 | Not traced | 570 | 1 | 5,738; 11,646 |
| f25cfd50 | 50 | Not traced | 688 | 0 | 2,895; 4,935 |

A stay was 6 ms in the second run and 10 in the fourth. The last placed 480-560 a second while inventory and billing moved, and 744 once split. One run at 500 a second kept up, with no failure and a p99 of 1 s.
Beyond its limit the day now falls behind, as one PostgreSQL would, and the flips still pass.

## What stands in the way

A stay is now one flight for each statement that must reach a store, and two replicated writes. One PostgreSQL has no such flight, and one write. A flight takes 0.3-0.6 ms, of which the statement itself is 0.1-0.2: the rest is key triggers, the checks around it, and waking three processes.

| Not built | Would save | Why not |
| --- | --- | --- |
| A commit in one round | 0.5 ms: the row's store must still flush its `COMMIT PREPARED` | Recovery, barriers and cuts would all change. |
| Answering an update of a locked row without its flight | 0.4 ms each | Its check must fail at the statement, so the router would have to evaluate it. |
| A batch that gets ready while a holder commits | 2.5 ms a batch, which is 3% of a full row's time | The holder would have to report its rows' versions. |
| Never refusing a holder | | A burst that one PostgreSQL would serve in 4 s looks just like an overload, and an overload is to be refused within 2 s. |

## Wrong guesses

- That a wait of 250 ms each second shows a queue which no flip can pass. The door's short queue has those too. The 20 failures above were most likely refused for that.
- That the hot table's crossed mark was the day's cliff. No traced day had one.
- That an insert which rides with the commit is free. Here it adds to the prepare about what it would take by itself, and gains only where round trips are long.
- That a read-only participant costs a commit nothing. It was the largest single item.
