# How does a statement avoid the mechanisms that it has no use for?

At 6b39bc26 a prepared point read entered 510 functions of the router, and an update by key that was a whole transaction 620. 37 of the read's belonged to hot rows.
Nearly all only found that they had nothing to do. That cost little CPU, but any change to any mechanism could break the commonest statements.
The retry loop was entered twice, and the session had one relay and one answer, so no statement could have run while another waited.

## One loop

[An earlier attempt](router-layout.md#one-loop) rejected a single call of the loop, since a try that began at the top would evaluate `EXECUTE`'s arguments twice and give up its place
in a hot row's queue. That assumed nested calls, which can only be left altogether. A program is now a flat list of stages, each with a way in and a way out. The loop leaves them
in reverse until it meets one at which the error allows a new try, and goes forward from there. There are three such places, and the outer stages are never left in between.

| Option | Verdict |
| --- | --- |
| A tree of nodes that run their children, as in Vitess | Rejected. It is the nesting that there was, and each node that retries is a loop again. |
| A program for each shape, without the stages that it does not need | Not done for the general program. A schema change can give a statement another plan halfway, and its way out then needs stages that it had left out. |
| **Two lists for all shapes, and a cached note of which a shape may have** | Chosen. |

The relay, the answer and the counts of scans belong to the call, and a pipeline keeps its own call's relay. A call within another gives the session's `Attempt` back.
The hot-row path still keeps its present statement in the session, so stored code that calls back must save that.

Some repeats are still outside the loop. A shortcut that declines (`RunAt`, `runListed`, a join's proof) goes on in the same try, under the same bookmarks. The tries in `exec/keys_locks.go` keep
locks from one to the next. Sending any of them round the loop would route them again, and change what the stores are sent.

## The plain program

| | Point read | Lone update |
| --- | --- | --- |
| At 6b39bc26 | 510 | 620 |
| With the plain program's stages alone | 282 | 330 |
| And with no call for empty work in the connection's callbacks, at `Bind` and at `Sync` | 255 | 306 |

`TestPlainStatementsEnterFewFunctions` counts, and holds them to 257 and 311. Those are half of an earlier count, 515 and 623. It subtracts a short run of a coverage build from a long one, and keeps what has run for most statements.
At first the two runs took different times, and on a slow machine three functions of the router's timers were counted. What remains is mostly the protocol (50), the pool (40) and the transaction's connection (55-85).

The program is for a whole transaction that reads or updates one row by key. Its allow-lists are over fields, by reflection, and not over `analyze.Traits`. Traits cover a plan's flags, but not
lists such as `Rereads`, `Actions` and `Unproven`, and nothing covered the session. A session with `statement_timeout` is left out, because a second try would start that timer again.

The first idea was to undo a plain statement after any surprise, and run it again as a general one. But a migration's new code may have drawn an id, sent a notice or taken a session lock by then.
So any error or notice makes the transaction an ordinary one, and the general program's ways out are run although its ways in were not. Those would have found nothing to do.

### Finding hot rows without their code

A table becomes hot when updates meet on its rows, so each update must be counted somewhere.

| Option | Why not, or why |
| --- | --- |
| Call `hot.Heat` from the plain program | It names the row first, which lexes the statement and converts its key: about 30 functions. |
| Be plain only while no other update of the table is under way | It would pass a test with one client, and be general under any load. |
| A second, rough counter ahead of the exact one | It misses a lone update that meets a transaction, or costs a sale two counters. |
| **One counter for both programs, by a hash of the key** | Chosen. An update that finds its row taken has the general program, which notes the meeting. |

`Heat` counts how often any name has become hot, and a shape asks about its table only when that has changed. A plain update still keeps its table's mark waiting, since tickets rely on that.
It no longer teaches its shape's habit that nothing follows it, nor counts towards a table's being written often, until hot rows concern that table. Both only steer guesses.

## Three checks, one ending

The checks for a later schema, another owner and new marks were to share one version. They do not, and no model of that was written. Marks come and go with ordinary cross-store commits.
A write inside a transaction cannot be run again, so "undo if the version has moved" would give `40001` to statements that stand today. To spare them, one would ask what has moved, which is the three checks again.
They also have different witnesses: the statement's own backend for the schema, and a lease for the others.

They share their ending. `conclude` in `exec/run.go` decides for all three, and for both programs, whether a try stands, is undone or fails.

## Turning shortcuts off

A switch for the whole router would have needed a cluster for each seed, and the generated checkouts share one. So a session names its switches when it logs in, and only a router that a test has started takes them.
Independent draws would leave a quarter of the shortcuts on in both of the two seeds that CI can spare. So the second seed's set is the complement of the first's.

## What it cost

Three runs each, in turn with 6b39bc26, on 32 cores. They include the day's bug fixes and [the new pipelines](pipelines.md), which were not timed apart.

| | 6b39bc26 | Now |
| --- | --- | --- |
| A point read, over one store's rate | 0.79, 0.80, 0.82 | 0.82, 0.83, 0.84 |
| A lone update | 0.84, 0.84, 0.85 | 0.86, 0.85, 0.85 |
| The same, while reversible | 0.73, 0.58, 0.63 | 0.69, 0.71, 0.70 |
| A transfer between stores | 0.21, 0.20, 0.19 | 0.19, 0.19, 0.19 |
| A sale day at 1,500: p99, ms | 225, 120, 353 | 335, 125, 178 |
| Its CPU, s | 1,264, 1,241, 1,213 | 1,211, 1,255, 1,264 |

Half the functions bought about 3% for a read, as the profiles had foretold. Transfers may have lost up to 5%, which these runs cannot tell from noise.
The sale's p99 followed the time that the host kept the cores waiting: 120-178 ms at 12-28 s in all, and 225-353 at 68-177. Halfway through the work, at 917c607b, it was 128, 381 and 621 against 352, 373 and 540.
