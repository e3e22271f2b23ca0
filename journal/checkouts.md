# Generated checkouts

## The problem

The hot-row path was tuned on one shop, and of thirteen other ordinary checkouts it batched none. Hand-written cases only
move that border. The path also answers statements before they run, so each new feature is a chance of a wrong answer.

## Options for the oracle

| Option | Why not, or why |
| --- | --- |
| Invariants alone: stock adds up, nothing is oversold | They miss an error that comes at the wrong statement, and a default that saw the wrong setting. |
| The same statements in step on one PostgreSQL | With one client nothing is hot, and with many the two interleave differently. |
| **Record under contention, then repeat in a serial order** | It compares every tag, column, value and SQLSTATE, and the final rows, with no model of any feature. |

The serial order comes from what each checkout saw under the row's lock. Blind checkouts commute. Those that failed go last:
stock only falls and keys stay taken, so they must fail again at the same statement. Ids, times and random uuids are numbered as
they first appear in a checkout's answers and rows. So a returned default must be the stored one, and all of a transaction's `now()` the same.

What has more than one right outcome is checked directly. Another client locks a table, takes the key, deletes the parent,
empties the stock or changes what the checkout read, just before its `COMMIT`. Either that client waits or the checkout gets `40001`.

Holding is observed in the store, by `FOR NO KEY UPDATE` between each two statements. `FOR UPDATE` would also trip on a foreign
key's share lock, which holds up no other checkout. A queue outside the store is invisible to that probe, so a second checkout must also be able to pass a paused one.

## Checking the checker

One PostgreSQL must pass everything but the hold, and ten planted faults must each be caught. The first of those tests found a wrong guess: that a sold-out
checkout always fails at its first update. One that takes stock, rolls back to a savepoint and takes it again can fail at the second.
Such checkouts now try once while stock runs out.

## What it found in the first hot-row design

Of the 97 checkouts that are the plainest or differ from it in one feature, 2 passed. None stored a wrong row or broke a mutex.

| Checkouts | Finding |
| --- | --- |
| 84 | A duplicate key, a failed check or a missing privilege came at a later statement than on one PostgreSQL. |
| 64 | Ids drawn after the update became visible out of order, or two sequences disagreed. |
| 61 | A paused checkout committed although `LOCK TABLE` had not waited for it. |
| 34 of the 88 blind ones | The row stayed locked while the client thought. |
