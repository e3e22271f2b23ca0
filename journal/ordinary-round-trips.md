# Round trips of ordinary transactions

Two kinds of work were slow after a split although no row was hot: a driver's batch of writes, and a checkout with no rival.

A proxy added 20 ms between one router and four one-node stores, and each statement's shortest time was divided by that. A log of
what the proxy passed confirmed which round trips those were. The machine was overloaded, so the figures with a decimal point include
CPU time, and none is a speed.

## Pipelined writes

Each statement took its own round trip, and one more to probe its key.

| 100 statements and one `Sync` | 0.1.0 | Now | Of which round trips |
| --- | --- | --- | --- |
| Inserts whose parents are in another store | 255 | 5.6 | 4: rows, probe, barrier, commit |
| Inserts that alternate between two stores, each the parent of the next | 168 | 6.9 | 6: two for rows, probe, three for the commit |
| Updates by key | 292 | 3.5 | 3: barrier, rows, commit |

With 1,000 statements they took 9.6, 14.3 and 18.8. One PostgreSQL needs one round trip. So a short batch still takes more than
three times as long, and a long one is bound by the stores' work. `TestPipelinedWrites` counts the trips and probes.

The router now reads ahead in the client's messages, sends each store its share, and holds the answers until it has checked all keys.

- **The error belongs to one statement.** A stand-in's note arrives inside its statement's reply, which numbers it. The answers end at the lowest
  number that has an orphan or was refused.
- **A parent that comes later is no parent.** A probe after the pipeline would find it. So the parents' store reports every parent that it inserts,
  and a child with a lower number is an orphan. That needs equal keys to have equal text, hence the limit to integers and UUIDs.
- **A refusal in the parents' store** would leave no way to read the transaction's earlier parents. That share runs under a savepoint.
- **Only inserts that read nothing change places.** Updates that moved past another store's would take locks in a new order, and could deadlock.

Two other designs were rejected on paper. Rolling back and running one by one after any doubt would change the ids of a pipeline that succeeds.
Probing first, with keys taken from the parameters, would keep the statements after an orphan from running. It costs every pipeline a round trip, and does not
help when another store refuses a row. Without it, a pipeline that fails can draw more values from a sequence than PostgreSQL would. That is the one known difference.

Comparing random pipelines message by message found an older fault: `INSERT ... RETURNING` sent its row before the key's error.

## A checkout

It inserts an order and its lines, updates two stock rows, and inserts reservations and a bill, in three stores. Customers and products are in a fourth.
The longer form also reads prices, reads its order, and updates it.

| Round trips to stores | Short, 0.1.0 and now | Long, 0.1.0 | Long, now |
| --- | --- | --- | --- |
| The statements, with `BEGIN`, the fence and the time riding along | 6 | 9 | 9 |
| Probes for the customer and the products | 2 | 2 | 2 |
| Reading its own order: a barrier, and the read again | | 2 | 0 |
| A barrier before updating its order | | 1 | 1 |
| Prepare, decide and commit, each a replicated write | 3 | 3 | 3 |
| Ending the part that only read | | 1 | 0 |
| All | 11 | 18 | 15 |

We expected to find `BEGIN`, the fence or the time in trips of their own. None was. The read of its own order missed because the
lines' foreign key had locked the row; a row that the reader has written now counts as quiet. The reading part now ends while the prepared ones commit.
A statement with several keys to other stores now probes for them at once, which these checkouts do not show, and which is not measured.
The last column is counted from the steps: under load the read fell from 3.1 to 1.3, and the long form's commit from 1.0 above the short form's to 0.3.

**The floor.** The short form makes 8 trips to the router, so with R for a round trip and W for the wait for standbys it takes 19 R + 3 W, against
8 R + W. While a store answers each statement, the least is 17 R + 3 W. So 1.8 times direct is out of reach by removing
trips alone, unless the router is on the client's machine. These are left, and none has been built:

| Step | Saves | Needs |
| --- | --- | --- |
| Answer `COMMIT` at the decision | R + W | Barriers for every reader, also those that have turned them off |
| Probe beside the insert | 2 R | Keys taken from parameters, and a count of parents' removals in the child's store that the note reports |
| Update by key ahead of the barrier | R in the long form | A savepoint, as a check can fail on the old version of the row, and proof that nothing else of the table is read |

The first two would give 16 R + 2 W.
