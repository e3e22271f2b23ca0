# Can a blind update be answered with no trip to the store?

This has [left the product](resolved.md#what-left-the-product).

Each of an order's updates was rehearsed, to learn that its row has enough left and is not locked. Skipping that unsafely took 16 ms from a median of 110 at a round trip of 3 ms.

| Option | Verdict |
| --- | --- |
| The queue owns the counters, and grants each update | The same round trip, to the coordinator. Not built. |
| Shares that a holder must call back, and wait for | Exact, but one paused router would stall every holder. Not built. |
| Reusing any rehearsal that is younger than the transaction | An update would not wait for a client that has just locked its row. Not built. |
| **Allotments, with recalls that nobody waits for** | Chosen. |

A rehearsal already says whether its row could take four times its rivals. Half of that margin is split among the routers, so the stock needs no bookkeeping. The queue
recalls a row when it grants it to a holder, when it runs low, and after an update that is not the rush's own. That news needs half a round trip, and the holder's
answer at least one and a half. If it is late, the batch still checks the answer.

With one router at 600 orders/s on 300 Zipf rows and a round trip of 3 ms, about two updates in three needed no store. The median was 80 and 98 ms, against 103 and 130, in two runs each on four busy cores.
That is too noisy to give the gain, which by count is 1.4 round trips. Eight sell-outs under 64 clients refused no order.

More routers each see fewer repeats, and gain less. An update that carries its client's own timestamp never repeats. A direct client's change goes unseen for up to 250 ms, and the orders that it spoils get `40001`.
