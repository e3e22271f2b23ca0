# Suspected bugs of hot rows: K26, K37, K38, K40, K73, K78 and K83

The project's own records suspected these. Only K73 was reproduced, and none was tried at the peak's rate.

| | Suspicion | What was tried, and seen |
| --- | --- | --- |
| K26 | `23503` for the invoice of a checkout's own order | 4,534 orders of five shapes, with `billing` and `orders` moved and `stock` not, through four pauses. None got any error but `40001`. A guess of which pending inserts must run first could have caused it, and is deleted. [A holder's deferred key](deferred-key-misses-holders-insert.md) gave the same error. |
| K37, K40 | A row stays granted to nobody after a freeze. A sale does not recover when a coordinator returns. | `test/finds/sale/sale-recovers-from-freezes.py` freezes one coordinator, then both, and all routers too, at 300 orders/s with holders. No order failed, and the slowest took 0.2 s longer than its freeze. |
| K38 | A sale falls behind for good when round trips are slow | The test machine's kernel could not delay packets. So the coordinators were stopped for 30 ms in every 34, for 5 s, at 800 orders/s. The sale fell 0.7 s behind, failed no order, and caught up within a second. Behind a proxy, 600 orders/s kept up at a round trip of 6 ms. At 60 ms they fell 3.9 s behind, none failed, and they caught up in 5 s. 33 routers were not tried. |
| K73 | Overload is not refused quickly | Holders [now are](K39.md). A full pool [shed late](steep-overload-is-refused-late.md). At 4,000 orders/s from 6,000 clients and a round trip of 200 ms for 14 s, batches were full and the door refused 6,277. Batches also [timed out](batches-stand-idle-behind-a-slow-one.md), so 6,179 more got `40001` and the slowest took 6.3 s. The sale caught up in 7 s. |
| K78 | Generated checkouts pass their limit of retries on a busy machine | The six default seeds passed once on saturated cores. A stall of 1 s passes every ticket, which would explain it. |
| K83 | Decided batches pile up behind slow standbys | A prepared store's standbys were stopped for 40 ms in every 44, for 5 s, at 800 orders/s. No order failed or took over 0.3 s. |

K79 was that too many checkouts are excused from the check that they do not hold the row. The excuse for `inserts=select` is now narrower.
Without the one for `ids=currval` when the update comes last, three checkouts of six held the row, so it stays.
Others [have been added](../blind-deferral.md).
