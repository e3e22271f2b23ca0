# Which known bugs has nobody worked on?

These rows of the list at 43e2907f are open, and no fix has been tried since. Every other row has an entry in `bugs`, or in [the second reading](second-reading.md).

| Rows | What | Test |
| --- | --- | --- |
| N31, N45, N49, N54, N57, N67, N70, N77, N78, N81 | Notifications' order, and waits and errors that the README lists. Some designs were weighed, and none was built. | Each is expected to fail. |
| N52, N53, N59, N60 | Flips with many routers, and waits that were seen once | None |
| N62, N88, N98 | Races that no test forces, and [tests that failed once](unexplained.md) | None |
| N64, N65, N66, N73, N74, N97 | Targets of speed and size, which stay missed | |
| N72 | `40001` at faults | None |
| N34, N75, N91 | More bugs are likely, and no record of 500 faults follows the last fix. N91 is the same as N90. | |
| N76, N85 | An upgrade cuts applications off, and some wrong answers have become refusals. This version does both again. | |

N21, N22, N56 and N83 were fixed in d280fe04, and their scripts pass.

## Timers that can still change a healthy client's answer

These were found by reading the queue and the clock. The list may not be whole.

| Timer | Its expiry | Why it stays |
| --- | --- | --- |
| `clockSlack`, 5 ms | Other statements to the stores, and the same answer | It keeps `now()` close to `BEGIN`. |
| `pauseLimit`, 100 ms of a client's silence after `BEGIN` | `40001` for an unforeseen need of a store's time | [Without it](bugs/crowd-loses-the-first-stores-time.md) that would always fail, or get a late time. |
| The queue's | | [Renewals](renewals.md) has each. |
