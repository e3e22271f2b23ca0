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
| `REPEATABLE READ` can read an answer; a `STABLE` function has one cut | The first needs a file or a sequence. The second is open. | Answers are parameters. `STABLE` may have one query. |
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
It hands over [once a flip has parted the tables](#closing-the-kind). All of a table's `AFTER` triggers go together, which keeps their order.

## Batching the calls

The checkout as a chain of triggers, and as one function: two of 300 products by Zipf, four stores of three nodes. Each rate is the best of a closed loop, split over unsplit.

At first no call was deferred, and the ratios were 0.12 and 0.11. The busiest product is in about 30% of orders, so 163-206 orders a second meant that each held it for 16-20 ms.
After its first update an order of the triggers made seven trips to stores and two to its client, and then a commit in four stores.

**The roofline of a holder** is two replicated writes under the lock, against one for the unsplit store: about 0.5 with no other trip. Each trip that remains costs a share of that.
A call is no more than a client could send, and a client's checkout of this form is batched. So the trips were not trimmed, but moved out from under the lock.

| Change | Why | Function | Triggers |
| --- | --- | --- | --- |
| None | | 206 of 1,810: 0.11 | 163 of 1,415: 0.12 |
| Calls are deferred (`deferred_calls`) | Their answers count as sent, so they keep no place in the client's output. | **2,098 of 3,288: 0.64** | Still a holder |
| An insert's rehearsal gives its triggers their rows | The batch stores rows without firing triggers anyway. One that must run after all has its stand-ins keep silent. | | Still a holder |
| Such an insert waits behind later updates (`postponed_inserts`) | Its trigger sees its id, and an id between two hot updates makes a holder. | | 614 of 2,162: 0.28 |
| Unseen ids are drawn at the commit | Tickets take turns at a sequence, from their first draw to their last. Three events spanned eight trips, one of them the client's. | | **1,300 of 2,860: 0.45** |

The first row is from 16 virtual cores, and the others from 20 of another machine, so compare ratios. Each is one run. A second run of the last form gave 0.50 (1,554 of 3,102) and 0.37 (931 of 2,548).
With both shortcuts off, that build gave 0.07 (323 of 4,606) and 0.14 (287 of 1,994). The unsplit rates vary by half between runs.
At 100 a second through three moves, a reversal and the finishes, no order failed, and the p99 was 40 ms for the function and 216 ms for the triggers.
The third also took two changes that were not timed apart: a rehearsal may be given a row of a named type, and an `INSERT ... SELECT` from a small transition table becomes a list of values.

**The roofline now.** The function seems bound by the processors: an order took about 12 ms of them on a busy machine, and 20 cores at 2,098 a second have 9.5 for each. Its copy is compiled twice for each.
The triggers are bound by their turn at the holds' sequence, which spans two rehearsals and a draw. That is inferred from the last change's gain, and was not traced.

**Errors keep their order.** An insert waits only behind an update that is deferred, and so cannot fail. [At first](bugs/postponed-inserts-error-comes-too-late.md) it waited behind any.

## BEFORE triggers

They must answer in mid-statement, which repeating cannot do. So the statement is repeated too.

| Option | Why not |
| --- | --- |
| Fetch what the trigger reads beforehand | Its body would still name the placeholder. |
| Fail at each row that has no answer, roll back and try again | Quadratic, and each try draws the row's ids again. |
| Run it afterwards, if it only tests | A key's error would come ahead of the trigger's. |
| **Skip every row once, run the triggers, and write their rows** | Chosen. An insert then names all its values, so no default runs twice. An update's rows stay locked, and are found by their old text. |

A trigger that uses its own table would miss the rows ahead of its own, so it is refused, as is [a statement that would](bugs/before-triggers-run-after-all-rows-are-made.md). The condition has a setting of its own, `cleave.heading`, since a statement that hands over only its `AFTER` triggers must still fire the others.

## The first error

PostgreSQL stops at the first row that fails, and a router takes each step for all rows. So an error stands only once the steps that PostgreSQL takes ahead of it have been taken.
A write that may have several rows runs under a savepoint. If it fails, the router rolls back and takes the steps that it owes.

| What failed | What is owed |
| --- | --- |
| Making a row | The earlier rows' `BEFORE` triggers, and storing those rows |
| A `BEFORE` trigger | Storing the earlier rows. `cleave.end_row` then stops the statement, so that no key is checked. |
| Storing a row | Nothing. The later triggers' notices are taken back. |
| A key's check or cascade | The `AFTER` triggers whose stand-ins have fired by then. For a key between stores, its note shows the place. |
| A write with `RETURNING INTO`, after two rows | Nothing, and no savepoint is needed: `cleave.note_row` has counted, and the error is `P0003`. |

The error becomes `0A000` where those steps cannot be taken:

- An owed `AFTER` trigger uses the statement's rows, which the rollback has taken away.
- It fails, and may have come after the violation: a parent was removed across stores, or another key between stores is unchecked.
- The table's `xmin` has been read, so there is no savepoint.
- A write with `RETURNING INTO` has stored two rows, and has keys or triggers that PostgreSQL would check for just those.
- A loop's query fails.

`check` blocks no move for these. Each needs a statement that fails anyway, so no application's working path meets one, unless it relies on catching that error.

Notices ahead of an error can still differ: those of a doubtful trigger are dropped, and those of a third row under `RETURNING INTO` are sent.
A deferrable unique key is still checked ahead of its own row's trigger whose name sorts between `RI_` and `Unique_`.

Writing a row at a time was not built: it would check keys and fire statement triggers for each. Refusing every such error would have turned a plain violation in a second row into `0A000`.
**The cost:** a savepoint makes its transaction a holder. So an insert is first offered for deferral, where it cannot fail, and a write by a unique key has none.
A checkout loses its batch only if it really runs a write of several rows with such triggers while an update is deferred. That was not timed.

## Roles, settings, SQL and sets

- **`SECURITY DEFINER`** is `SET LOCAL ROLE`, so the store decides. Code that [could tell the two apart](bugs/definer-shows-its-owner-as-the-role-setting.md) is refused. To serve a login that is no member of the owner, every path of a statement (joins, keys, stand-ins, batches) would have to run inside a signed definer. That is not built.
- **A `SET` clause** is `SET LOCAL`, twice. Settings that change a value's text are refused.
- **A function in SQL** has a copy in PL/pgSQL. A `STABLE` function is served if it has one query, whose snapshot is then the statement's.
- **A set's rows** gather in the router. PostgreSQL wants each column to have just the result's type, so the router compares the two descriptions, and refuses if they differ.
- **A partition** has the stand-ins of its own copies of the row triggers.

## Crowds, faults and flips

`TestCrowdsMeetFaultsAndFlips` has four clients take turns at generated code, through a reversal, a flip, a killed and a paused primary, and a restarted router and coordinator.
One PostgreSQL then repeats the committed transactions in their order, and must give the same answers and rows. A batched sale meets the same faults, and is checked by its sums and the order of its ids.

It has found one difference. PL/pgSQL stops a write with `RETURNING INTO` at its second row, and raises `P0003`. A call writes all its rows, and so met a third one's violation first.
PostgreSQL gives that too if the failing row is stored first, as a trial of both orders showed. A move does not keep that order, so the generator no longer lets such a write fail. A fixed case has one in which every row fails.
Where the order is given, as in a list of values, it was [a bug](#the-first-error).

## Closing the kind

An outside test found some thirty bugs here, seven of which stored other rows than PostgreSQL. Each came of a list of what is wrong, or of a handler that was given an error of the translation.

| Rule | How | What lost |
| --- | --- | --- |
| Only listed types pass. | The catalog marks every type that `cleave.printable` does not vouch for, and whatever holds one. A trigger's column that it never names may have any. | A string type of cleave's own, which no cast could reach, would serve a type with a cast from `varchar`. It would be a base type in every store, for a rare schema. |
| Events are numbered. | Each has the count of calls so far, and a landmark shows where a run's news begin. | A counter for every event costs two more plans for each. Silencing old `RAISE` statements would skip their arguments' errors. |
| No handler gets an error of the translation. | Inputs and new answers are read ahead of the function's code, and variables by `cleave.readable_type`. A call that fails to parse after its trial has passed is refused. | Looking for the cause after a failure costs nothing until then, but the store has failed by then unless it has a savepoint. |
| One store runs the code while it can. | The router decides again before each try is routed. A flip after that repeats the try anyway. | Entering every group first would have a flip wait for long reads, and then fail them. Only a write that cannot be repeated does that, until its statement ends. |
| One verdict. | `check` calls `Invoked`, `copyOf`, `resultsOf`, `unfit` and `Unsuited`, with a store's descriptions in place of answers. | Rules of its own are what had drifted. |

Serving a role that lacks `USAGE` would need a copy that is a function, since a `DO` block must name each variable's type. So that is refused, and `check` names the role.
`straight.go` stays, because batching needs it. It is taken only after the copy has run for the same role, and with no savepoint.

**Wrong guesses.**

- That a move could change nothing for all code. It also puts routers in charge of the keys across its border, and they check those only when the client's statement ends.
  So code that sets off such a key is still translated from the start of the move. [Sparing code that only inserts children](bugs/function-runs-past-a-keys-violation-during-a-move.md) was wrong too.
- That a call with a parameter means what it did with a variable. `XMLFOREST(v)` takes its element's name from it. The corpus found that, and the rule on parse errors came of it.
- That `check` rehearsed a join under a cut. It gave none, and so passed a `STABLE` function in one.

**What `check` still cannot foresee** is what only a run shows: a value that a domain's check no longer passes, "now" in a text that may become a time, the limits on results and notices,
`SET CONSTRAINTS`, and the types of a call that uses a record which no query has filled. Each gets `0A000` or `54000`, and applies nothing.

**The tests.** `corpus.sql` has ordinary code with its verdicts, on which `check`, the routers and PostgreSQL must agree. `TestGeneratedSessions` draws 51 types, rights, settings, drivers' forms and migrations.
On the code before these fixes it failed at its first seed, for JDBC's parameter, and the corpus found several wrong answers. `code-follows-its-tables-through-flips.py` has ten clients meet eight flips.

**The cost** is the median time of 1,500 lone statements, in three alternated runs on a busy machine:

| | Before | After |
| --- | --- | --- |
| A trigger with one update | 3.1, 3.0 and 2.3 ms | 3.3, 3.4 and 2.3 ms |
| One that passes its whole row | 2.8, 2.7 and 2.1 ms | 2.9, 3.1 and 2.9 ms |
| A function with two queries | 3.8, 3.1 and 2.7 ms | 4.0, 4.0 and 4.1 ms |

The query that lists unfit types takes about 4 ms of each load of a small catalog.

**Still different.** A record's text that takes collation C from a column or a function of type `name` loses that. Only `current_user`, its kin and variables are looked for, since a description shows no collation.

## EverShop

Version 2.2.1 from npm ran unchanged, with one client of its API, which allows 120 requests a minute. Orders and inventory went through moves, flips, a reversal and the finishes, and then coupons, carts and customers through flips.
Of 78 checkouts, 10 cancellations and 8 products made, changed and deleted, none failed. Stock and coupon counts agreed with the orders, and the shop's subscriber got an event for each.

It needed no `BEFORE` or constraint trigger. But `check` blocked the flips, since it took a trigger's `pg_notify` for one in every store that the statement writes. Its catalog still cannot move: see 2 below.

## Wrong guesses

- That a statement's keys are checked before its triggers. They are triggers too, in name order and row by row, so a trigger can mend a violation first. One that might is refused.
- That `FOUND` is set only by a statement that succeeds: [it is not](bugs/handler-misses-found-after-too-many-rows.md).
- That `LIMIT 0` keeps a function from being opened. The planner inlines one in SQL that is in `FROM`, and met a read guard.

## What is left

1. **`SECURITY DEFINER` for a login that cannot take the owner's role**, which is what such functions are often for.
2. **Triggers that a cascade between stores fires, that are beside a deferrable one, or that may mend a key.** Those block EverShop's catalog.
   PostgreSQL 18 fires a cascade's triggers as the table's owner. Another role then gets `0A000`, which `check` does not foresee.
3. **Dynamic SQL.** `EXECUTE` is a call whose text is an argument. What is missing is a verdict for `check`.
4. `CALL`, a body in `BEGIN ATOMIC`, and a call inside a larger statement. `check` finds the last only in a view or in recorded traffic, and so it does a `BEFORE` trigger under `COPY`, `MERGE` or an upsert.
5. **A transaction that has run DDL.** Its new triggers have no stand-ins until it commits.
6. A router makes stand-ins when it first needs them. That waits up to 2 s behind `CREATE INDEX CONCURRENTLY` or the transaction's own `LOCK`, and then gives `40001` once. The mover could make them earlier.
7. Keeping a copy as a function, so that its plans are cached.
