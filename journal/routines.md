# How does a trigger or function use several stores?

**Problem.** Of 52 natural groups in eleven real code bases, triggers kept 16 from moving. A checkout that is one stored function could not be split either.

## Three designs

`experiments/spanning/call_back.py` times a function of eight calls on one PostgreSQL 15, with Python for the router. Three alternated runs on four busy cores:

| Design | Time for a call | |
| --- | --- | --- |
| The statement alone | 57-85 µs | |
| **Waiting:** the function sends a notice, and waits on a lock for an answer in a table | 320-490 µs | Not built |
| **Repeating:** a copy names its next call and returns, and runs again with the answers so far | 600-710 µs | Chosen |
| **Shipping:** `OLD` and `NEW` go to the other store, where the whole function fires | One statement | Not built |

Waiting is fast enough. It lost on its conditions:

| Condition | Waiting | Repeating |
| --- | --- | --- |
| Calls and answers cannot be forged | Needs a signature for each, since a definer's backend makes calls | A call has the client's rights, and is no more than the client could send |
| A lost router leaves no backend waiting, and no handler goes on without an answer | The lock goes with a second connection, which a paused router keeps. A missing answer needs `cleave.doom`. | No backend waits |
| `REPEATABLE READ` can read an answer; a `STABLE` function has one cut | The first needs a file or a sequence. The second is open. | Answers are parameters. `STABLE` is refused. |
| Flips and the deadlock detector see the wait | A new kind of edge | Each call is an ordinary statement |

What decided it is a fifth: a chain that comes back home finds the backend busy. Every mechanism that sends a query (keys, time, barrier, savepoints) would have had to tunnel through the waiting call.
With repeating, all stores are idle between calls, so a call gets all of them unchanged. Even a key between stores is checked where PostgreSQL checks it, and a handler can catch it.

Shipping serves no function, and no trigger that uses two other stores. It also fires a nested trigger only after the whole body, which is out of order.

## The copy

It is a `DO` block, so no catalog changes, and it needs no cleaning up. `internal/cross/routine` only finds where statements begin and end. PostgreSQL runs all control flow, casts and handlers.
An expression stays in the copy if its plan shows no table, time, setting or volatile function. So the copy comes the same way each time.

A copy that stopped at every call would run n + 1 times. So it takes a write's count to be 1, and goes on. The router runs those calls only while the guess holds, or if the function never looks at `FOUND`.
The checkout's triggers then run once each, and its function twice. `guessed_counts` turns that off. A trigger that only inserts what it is given needs no copy at all (`straight_triggers`).

## Keeping a trigger from firing

| Option | Why not |
| --- | --- |
| Replace the function's source, or disable the trigger | The first store's catalog is the one that dumps and migrations read. |
| `session_replication_role` | It also stops `BEFORE` triggers and keys. |
| Report from the trigger's `WHEN` | A trigger for several events can name neither `OLD` nor `NEW` there. |
| **A condition on a signed setting, and an internal stand-in with the opposite one** | Chosen. `pg_get_triggerdef` gets a body that leaves the condition out. Only `tgqual` itself shows it. |

The router decides for each statement, so no step of a move has to. One that decides wrongly fires the trigger itself, which meets the guards and applies nothing.
It hands over from the start of a move, since a flip could come between its decision and the statement. All of a table's `AFTER` triggers go together, which keeps their order.

## Figures

The checkout as a chain of triggers, and as one function: two of 300 products by Zipf, four stores of three nodes, 16 virtual cores each.

| | Triggers | Function |
| --- | --- | --- |
| Orders/s, closed loop, one run: unsplit, and split | 1,415 and 163: **0.12** | 1,810 and 206: **0.11** |
| 100/s through three moves, a reversal and the finishes | p99 138 ms, none failed | p99 107 ms, none failed |
| The same, while the host kept the cores waiting for 271 s and not 59 | 231 failed | 228 failed |

The aim was 0.3, and is missed. The busiest product is in about 30% of orders, so 163-206 a second means that each holds it for 16-20 ms, and 100 a second leaves little slack.
On four busy cores that day failed too. In the one such run whose errors were read, all were the queue's `40001` for an overloaded row.

An order holds its row through every later call and a commit in three or four stores. Two replicated writes of 2 ms would allow about 800 a second, or 0.45-0.55; that is an estimate.
On four busy cores an order of the triggers took 25 ms of CPU, 8.7 of them in the store that ran its five copies. `straight_triggers` came later, and spares three of those. Neither shortcut has been timed by itself.

Next to try: let calls be deferred (7 below), keep a copy as a function so that its plans are cached, and send a function's arguments and result without statements of their own.

## Wrong guesses

- That a statement's keys are checked before its triggers. They are triggers too, in name order and row by row, so a trigger can mend a violation first. One that might is refused.
- That `FOUND` is set only by a statement that succeeds: [it is not](bugs/handler-misses-found-after-too-many-rows.md).

## What is left

In the order in which real schemas seem to need it:

1. **`SECURITY DEFINER` and `SET` clauses.** Calls need the owner's role, which the client's connection cannot take. Events must then be signed too: today a forged one gains nothing.
2. **Triggers that a cascade between stores fires, on partitions, or beside a deferrable one.** By reading, those still block EverShop's catalog, and none of its orders' or inventory's.
   PostgreSQL 18 fires a cascade's triggers as the table's owner. Another role then gets `0A000`, which `check` does not foresee.
3. **Dynamic SQL.** `EXECUTE` is a call whose text is an argument. What is missing is a verdict for `check`.
4. **Sets** (`RETURN NEXT`, `RETURN QUERY`), `CALL`, and a call inside a larger statement.
5. **`BEFORE` triggers.** They must answer in mid-statement, so only waiting, or fetching what they read beforehand, can serve them.
6. **A transaction that has run DDL.** Its new triggers have no stand-ins until it commits.
7. **Batches.** A call is never deferred, since a deferred statement keeps a place in the client's output. So these checkouts hold their hot rows.
8. A router makes stand-ins when it first needs them. That waits up to 2 s behind `CREATE INDEX CONCURRENTLY`, and then gives `40001`. The mover could make them earlier.
9. The generated code meets flips, but no faults and no second client. EverShop's triggers have been read, and its checkout has not been run.
