# Which known bugs has nobody worked on?

These rows of the list at 43e2907f are open, and no fix has been tried since. Every other row has an entry in `bugs`, or in [the second reading](second-reading.md).

| Rows | What | Test |
| --- | --- | --- |
| N25, N45, N49, N50, N54, N69, N71, N77, N81, N82 | Waits and errors that the README lists | Each is expected to fail. |
| N16, N18, N31 | Settings after unwatched DDL, an old batch's `xmin`, and the order of notifications from overlapping commits | None |
| N10 | A restore point may not be one moment. All 19 points of a run with 18 faults restored and were right, but no test aims at its windows. | None |
| N23, N79 | `statement_timestamp()` in a procedure that commits, and an `08007` on busy cores | None |
| N63, N89 | Stalls of over 2 s. An outside mix of traffic on 420 tables also had writes wait up to 8.4 s with no fault; no such mix has been built here. | None |
| N51, N52, N53, N59, N60, N78 | Flips at long round trips and with many routers, and waits that were seen once | None |
| N62, N88, N98 | Races that no test forces, and [tests that failed once](unexplained.md) | None |
| N64, N65, N66, N73, N74, N97 | Targets of speed and size, which stay missed | |
| N67, N68, N70, N72 | `40001` under overload, for slow orders and at faults | None |
| N34, N75, N91 | More bugs are likely, and no record of 500 faults follows the last fix. N91 is the same as N90. | |
| N76, N85 | An upgrade cuts applications off, and some wrong answers have become refusals. This version does both again. | |

N21, N22, N56 and N83 were fixed in d280fe04, and their scripts pass.

## Timers that can still change a healthy client's answer

These were found by reading the queue and the clock. The list may not be whole.

| Timer | Its expiry | Why it stays |
| --- | --- | --- |
| `lateLimit`, 100 ms | `40001` for a late need of a store's time | [One attempt failed](bugs/keyword-in-the-first-store-gets-40001.md). |
| `clockSlack` and `pauseLimit`, 5 and 50 ms | Other statements to the stores, and the same answer | They keep `now()` close to `BEGIN`. |
| `ticketPatience`, 1-5 s | A slow order that was shown an id loses its place. | Not tried. With no limit, one slow client would stop a row. |
| `crowdPatience` and `backlogPatience`, 1.3 and 1.7 s; `memberPatience`, 10 s | An overloaded row refuses orders. | Not tried. |
| `latePatience`, 1 s; `watchWait`, 1 s | An order gives up a wait that no deadlock detector sees, or takes a key's check for a rival. | Not tried. |
