# Suspected bugs of hot rows: K26, K37, K40, K73, K78 and K83

The project's own records suspected these. None has a test that shows it.

One sale was aimed at the first three. It ran 4,534 orders of five shapes on eight products, with `billing` and `orders` moved and `stock` not.
The coordinator was paused for 3 s twice, and then every process twice. Its five cores were 98% busy, so its waits say little.

| | Suspicion | What was seen |
| --- | --- | --- |
| K26 | `23503` for the invoice of a checkout's own order | No order got any error but `40001`. A guess of which pending inserts must run first could have caused it, and that guess is deleted. |
| K37 | A row stays granted to nobody after a freeze | The sale went on after both freezes. The slowest order took 7.3 s, 3 s of them frozen. A grant that outlived its lock was [found elsewhere](idle-client-blocks-row-it-has-not-locked.md). |
| K40 | A sale does not recover when a coordinator returns | It recovered both times, at 100 orders/s. The peak was not run. |
| K73 | Overload is not refused quickly | Not tried. Full batches need over 2,000 clients. |
| K78 | Generated checkouts pass their limit of retries on a busy machine | The six default seeds passed once on saturated cores. A stall of 1 s passes every ticket, which would explain it. |
| K83 | Decided batches pile up behind slow standbys | Not tried. |

34 of the orders got `40001`, each within a few seconds of a pause.

K79 was that too many checkouts are excused from the check that they do not hold the row. The excuse for `inserts=select` is now narrower.
Others [have been added](../blind-deferral.md).
