# Who can still touch an old copy?

## Problem

A flip waits for no reader. A read guard acts when a query is planned, and a backend hears that its plans are stale only when it begins a transaction
or takes a new lock. Sequences have no guard at all until they are used up, which is after the new owner has opened. So some work can go on using the old
copy, and routers predicted which: by the groups that a transaction had entered, by whether a group was moving, and by the kind of statement.

Three rounds of outside tests each found more ways round that. The last had five, of one shape. A table changed groups under a statement, a move
was finished under a transaction, or a temporary table's default drew an id. Each prediction was about groups, and groups change while work runs.

## Choice

The hand-over records its relations, by OID, with the version of the store's state (`cleave.departures`). Nothing after that goes by a group.

| Work | How it is caught | Cost without a flip |
| --- | --- | --- |
| A statement that begins afterwards, in an older transaction | `DISCARD PLANS` once, and the read guard does the rest. That is exact. | None |
| A statement or fetch that runs meanwhile | It asks the old owner what has left since it was routed. A plan says what its functions may have read. Where it cannot, the backend's own counts do, which outlast a rolled-back block. | None |
| What commits before it can ask: a procedure, a cursor `WITH HOLD`, a deferred trigger | It marks itself (`cleave.stay`), and the hand-over waits for its locks. | One pipelined call for these alone |
| A new `nextval` behind the fence | Its body refuses routers too. | None |
| A statement that was drawing before the fence | The hand-over backs off if a router's backend has a sequence locked, and that has moved since the fence or the backend waits to send rows. | Two more reads of the sequences in the stall |

Asking costs nothing at other times because of the lease. A store hands over only after a router has said that it holds the group, or has lost its
lease. So two numbers for each store rule out nearly every statement (`view/overlap.go`). The number changes when the router *acknowledges* the hold,
not when it hears of it, so the writers that a flip is waiting for are never slowed by the question.

## Options

| Option | Verdict |
| --- | --- |
| Wait for, or end, everyone who has a lock on the group | A report would hold up a flip or die of it, although its one snapshot is right. Not built. |
| List the lock holders at the hand-over, and have only those check their counts | It was the first plan. But routers may plan on a frozen copy until it is retired, so the list needs a further step in the stall, and a third round of replanning. It also cannot clear a checkout that read the table earlier and is now in an unrelated trigger. The list is kept for one thing: to tell a long report from a read that arrived late. |
| The counts alone, for every statement | `pg_stat_get_xact_*` includes a pooled connection's earlier transactions, for a second or more. With no count from before the statement, innocent checkouts would fail. To take one would add a statement to each. |
| Let the guard refuse routers from the fence on | Then a flip that backs off fails running functions. |
| Count a lock on a sequence as a write | Reading back `currval` locks every sequence, so unrelated writers could keep a flip out for good. Hence the test of whether the value has moved. |
| Use the sequences up inside every hand-over | It takes a file for each and a lock that any open `currval` blocks. It is still done where a direct client or a procedure is open. |

Sixteen flips of 140 idle tables with a sequence each stalled for 29 ms at the median (22-42), against 20 (17-36) in the last release. That is one
run each on a busy machine, and includes other changes.

## Wrong guesses

- I took the counts to be the transaction's own, as their name says. They are the backend's unflushed ones.
- A check after the statement seemed enough for ids. But a long statement has streamed its rows by then: the released build gave 21 ids twice that way
  before the statement failed.
- `SET CONSTRAINTS` looked like a statement that runs no code. It fires deferred triggers, and a later test stored a stale price that way.
- A test that waits on a table's lock cannot show these bugs, since taking that lock drops the stale plans. The tests wait for a file.

## What is left

- While any procedure that commits is running, an open transaction that has read a sequence [near its end](bugs/flip-cannot-lock-a-sequence-beside-a-procedure.md) makes the flip back off.
- Dynamic SQL that overlaps a hand-over is sent no more of its answer until it ends, and gets `40001` if 64 MB gather meanwhile.
