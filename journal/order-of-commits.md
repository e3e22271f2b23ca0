# Which statements and listeners can be shown commits in one order?

A decider shows commits in the order of their decisions, and every other store in the order in which they are finished. [Plain queries](bugs/two-stores-show-commits-in-opposite-orders.md) check their
snapshots, and take them again. This entry is about the rest: writes, locking reads, `COPY`, volatile functions, notifications and direct clients.

`experiments/order/tries.patch` has the designs that lost, and `costs.py` alternates them in one cluster of two three-node stores. Each figure is a run of 2 s, in transactions a second.
The host took 60-70% of the four cores for itself meanwhile, so only the ratios mean anything, and those roughly.

## Snapshots

| Statement | When PostgreSQL takes its snapshot | Now |
| --- | --- | --- |
| A locking read | At `Bind`, like any query. We had wrongly listed it among those that cannot be taken again. | **Checked**, unless it finds its rows by a unique key or has `SKIP LOCKED` |
| `COPY TO` that is a whole transaction | As it runs. But it has only one, so it can run at `REPEATABLE READ`, on a snapshot that has been checked. | **Checked**, unless it calls a volatile function that reads, or reads a setting |
| A write that is a whole transaction | At `Execute`, with no pause in which to judge it | **Checked** afterwards, and [run again](#lone-writes-and-lists-of-keys) |
| A write or `COPY` in a block | The same | Open |
| A volatile function | One for each of its queries, at any time | Open |

Beside six clients' transfers, a locking read by a non-unique index fell from 63, 60 and 46 a second to 28, 22 and 17, since it waits for cuts as the same query without its lock does. None failed.
Checkouts lock by key, and pay nothing. One key can show no order, since its row's writers wait for each other.
A write by key is spared in all that follows too.

### Lone writes and lists of keys

The designs below were judged by the writes that they fail. But a write that is a whole transaction need not fail: the router can roll it back and send it again, as it does after a flip.

| Statement | Now | Cost while no commit overlaps it |
| --- | --- | --- |
| It names one row by a unique key, also through `VALUES` | Spared | None |
| A locking read of a list of keys | Its answer stands if it has a row for every key, since it has each as its last writer left it. Otherwise it runs again on a checked snapshot, and keeps its locks meanwhile. | None if it finds them all, as a basket does |
| A lone write that took under 25 ms last time, or has a list of keys | It runs between two listings in its own flight. If one of those participants is decided, it starts over on a cut. | Two queries, and no round trip |
| Any other lone write, or one that draws ids | It is bound, and begins on a cut that lasts until its backend shows a snapshot. So a long one runs once. | A cut |

A slow cut gives way to listings, and the reverse, for 20 tries and at least 10 s. At `REPEATABLE READ` a lone write is given a checked snapshot beforehand, as a query is.
One that had better not be repeated always begins on a cut: it has dynamic SQL or changes its session, or its session is pinned to its connection.
If it loses that cut it runs again where it would after a failover, and otherwise gets `40001`. We first failed it at once, and a parent's delete then met that on busy cores.
`TestWriteOrListOfKeysShowsNoCommitWithoutAnEarlierOne` forces the race for each.

### One verdict

The check first had a list of conditions under which it ran, and "needs none" and "cannot have one" were both `nil`. An outside test then found [six](bugs/lone-write-with-a-row-limit-sees-commits-out-of-order.md) [forms](bugs/spared-writes-and-locks-see-commits-out-of-order.md) that fell through.
`orderOf` now gives each statement one verdict, and what matches no case begins on a cut. Two verdicts mean no check, and say why: a write in a block, and a utility statement.

We looked again at a block's *first* write, which holds nothing and could start over as a lone one does. It was left: a checkout that begins by emptying its cart would pay the table below in every order, and its later writes would stay unchecked.

### Writes in a block

Two clients update untouched rows by a non-unique index, beside those transfers.

| Design | Updates a second | Correct updates that got `40001` |
| --- | --- | --- |
| As it is | 48, 57, 29 | None |
| List the participants before and after, and fail if one was decided | 10, 11, 14 | 15, 28 and 20: about half |
| Bind, close the gates, execute, and open them once `backend_xmin` shows a snapshot | 6, 6, 9 | None |

A query first hopes for a quiet moment, and takes a cut only if it must. A write gets one try, so it always needs the cut. Beside a commit with a deferred trigger of 4 s,
the updates fell from 64-107 a second to 0-1. If that trigger waits for a row that the writer's transaction holds, no patience helps: the update got `40001` in three runs of three (`costs.py held`), where it succeeds as it is.
Sparing keys does not rescue the check either: it only picks which correct statements fail.

Not built: a savepoint would let the write run again in place of failing. But under steady commits the check fails about every other try and every long statement, so it would end at the gates too, with its draws, notices and session locks repeated.
`REPEATABLE READ` for a lone `INSERT ... SELECT` takes the snapshot before the table locks, so after a wait for a `TRUNCATE` and a reload it would find the table empty. `COPY` does that in PostgreSQL itself.

### Volatile functions

Their snapshots are taken until the statement ends, so the gates would stay closed for that long, and a function may wait for a row of a commit that stands at the gate. No check on the reader's side is left, so the writers would have to finish in order.

| Design | Result |
| --- | --- |
| A new barrier when a cross-store commit is asked for, in place of its last statement's | The script of the open bug passes, and `finishes.pml` holds. But the patch's second script, whose two commits overlap, fails as before, and overlap is the usual case under load. Transfers fell from 40, 43 and 40 to 36, 30 and 33 with one client, and from 98, 100 and 64 to 64, 82 and 49 with sixteen. |
| Renew that barrier only if it is old, or only after a blind insert | Not built. Either would pass the script and leave the bug. |
| One lock in each store, held until the commit shows | [Built earlier](bugs/two-stores-show-commits-in-opposite-orders.md). With one store down, the others' commits wait without bound. |
| Finish in the decider's order | A decider does not record the order in which overlapping commits became visible: that follows the wait for the standbys, and need not be the log's. Two deciders have no common order at all. |

## Notifications

A listener's router merges the stores' queues by a time that each commit has claimed beforehand. That claim came before the barrier and the prepares, so a slow two-phase commit was heard ahead of one that had been seen without it.
**It now comes just before the `COMMIT` is sent,** at no cost, and a prepared participant makes none. We had written that any time before the commit fails that script, which was wrong.

What is left is a commit that is slow inside its store, at the gate or in its wait for the standbys, while the listener's router is slow too: `commit-that-is-slow-in-its-store-is-heard-too-early.py`.
No other time cures that. A commit that is slow before it shows and one that is slow just after it shows have the same times on both sides, and must be heard in opposite orders. So it takes one queue.

| Design | Result |
| --- | --- |
| One lock over all notifying commits | [Built earlier](bugs/notification-overtakes-its-cause.md): a fifth of the rate, and not sound. |
| The first store sends them all | An insert in another store and a `NOTIFY` fell from 43, 51 and 53 to 24, 20 and 12 with one client, and from 55, 68 and 70 to 30, 36 and 50 with eight. Each becomes a two-phase commit. |

That second design also breaks what works. A router can hold only a client's own `NOTIFY` or bare `pg_notify`. One in a trigger or in a query's rows, as in both scripts, runs in its table's store, which then cannot prepare.
So every notifying trigger on a moved table would have to be refused, or stay out of order. And a team's notifying transactions would fail whenever the first store is down, although they use none of its tables.

## Direct clients

[A quiet session's cancelled commit](bugs/quiet-direct-commit-is-read-then-lost.md) and [half of a commit](bugs/a-switch-gave-up-the-barrier.md) have entries of their own.
