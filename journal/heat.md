# When is a table hot?

**Problem.** Eight meetings a second made a table hot, whatever its rate. 128 clients that update any of 20,000 rows meet some 20 times a second at each router, though each finds its row taken
only once in 300 tries. They lost the plain program and went to the batches, which have nothing to merge.

| Measure | Verdict |
| --- | --- |
| Seconds spent waiting, each second | It does not tell the two apart. By estimate those updates wait 0.1 s a second, and a sale's first eight meetings 0.04. |
| More meetings | A cold start would be found later. |
| The store's lock waits | A hot table has none, so it would cool, and heat again. |
| **Time spent waiting, over time spent holding** | Chosen. An arrival waits for each that it finds about as long as it then stays. So that is the mean number found, which takes one more count and no clock. |

A router finds only its own transactions, so it multiplies by the number of routers. A table turns hot at 1/32, and stays so at 1/64. The even updates have 1/150.

Three things keep a sale's cold start as it was. Four on one row still suffice. So do eight meetings on one row, however busy the rest of its table. And with two routers, eight meetings pass
the share unless over 500 updates came with them.

A second that has just begun is judged by the arrivals of the one before. Otherwise, by calculation, eight early meetings would heat such a table by chance every few minutes.

## Result

Four shared cores ran two routers, four stores of three nodes and 128 clients. Each figure is a run of 3 s, and the builds took turns.

| Updates a second | Before | After |
| --- | --- | --- |
| Each client has rows of its own | 5,068, 6,621, 6,303 | 4,631, 5,633, 6,080 |
| Any of 20,000 rows | 5,217, 4,649, 3,896 | 6,848, 5,996, 5,837 |
| The routers' µs for each of the latter | 121, 135, 156 | 84, 84, 89 |

## What is left

- A statement whose rows no key names still heats its table once nine of them are open.
- Rare meetings of checkouts that are spread evenly no longer bring them to the batches, which would cost less CPU than their own two-phase commits. That was not measured.
