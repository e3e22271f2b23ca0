# How do a hot table's own triggers fire in a batch?

**Problem.** A batch runs as a replica, so no trigger fires, and rehearsals imitated the one kind that only stamps `now()`. With `clock_timestamp()`,
a version or a ledger, every order held the row, and a split placed 0.26-0.36 of what one PostgreSQL does.

**Roofline.** A fired update cannot be summed, and runs in the batch's serial step. One with a stamp and a ledger takes 65 µs (the median in the server's log), so orders
of two lines cannot pass about 7,500 a second, less the share of each cycle that its commit takes.

## Letting them fire

| Option | Result |
| --- | --- |
| Imitate more kinds in the rehearsal | Not built. The stamp's imitation alone has had wrong answers. |
| Connections that are never a replica's | Not built. The batch's `COPY` would fire stamps a second time, and its keys' checks would lock the hot rows before its turn. |
| One `UPDATE` for many rows | [Built later](strides.md). `AFTER` triggers fire at its end, and each row's then need their own member's time. |
| **Leave the replica's role after the copies, and run a statement for each step** | Chosen. PostgreSQL drops the connection's plans at each change of that role, so each such batch plans again. |

The connection has the client's role and settings, so only clients that agree on those share a batch. A custom setting that a trigger reads, such as the user's id, travels
with each step instead, or each batch would have one member. Whether it is defined at all cannot be undone on a connection, so that still parts batches.

## Figures

`blind-guarded` with each trigger, at the better of two numbers of clients, on a virtual machine with 32 cores. Single runs, in orders/s.

| Trigger | Round trip | Unsplit | Split | Ratio |
| --- | --- | --- | --- | --- |
| A stamp and a ledger, in the first form | 0 | 1,312 | 1,280 | 0.98 |
| The same, in the second | 0 | 1,398 | 2,212 | 1.58 |
| | 1 ms | 391 | 1,788 | 4.57 |
| A stamp and a version | 0 | 1,101 | 2,450 | 2.23 |
| | 1 ms | 421 | 1,975 | 4.69 |
| `clock_timestamp()` | 0 | 1,150 | 2,728 | 2.37 |

The first form called `cleave.set_time` for each member, and wrapped each update in a CTE that compared its outcome. Each `now()` then checked a signature, by a query of its own.
The second tests the outcome and sets the time inside the `WHERE` clause. It signs nothing: `session_replication_role = local` vouches for the time, since only a superuser can give it,
and PostgreSQL treats it as `origin`. The two changes were not timed apart.

**The stamp's imitation stays.** A summed checkout placed 4,708 a second before this work, about twice these. And a client may be shown an insert's stamp, which no trigger at the commit could give.

## Which triggers

A rehearsal cannot run a trigger without locking the row. So its body is read, and whatever could make an answer false runs at once. That reading need not be complete:
the batch tests each step's condition on the real row, and a trigger that fails costs its order a `40001`. The store then keeps a note under the table's digest, which every rehearsal reads.
A flag in the router would have cost one failure for each router.

## Wrong guesses

- That only a batch can meet such a failure. A transaction with other writes in that store runs its deferred update itself, and would have got `40001` at every try.
- That any key from the ledger to the hot table is harmless. A deferred one fails at the batch's commit, where no member can be blamed. It must name the updated row.

## What is left

A trigger that stores the transaction's id runs at once, since a batch shares that. Definers, calls of the application's functions and the triggers of inserts [came later](habits.md).
