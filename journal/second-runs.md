# Where does a router run a statement twice, or skip a barrier?

[An update was committed twice](bugs/update-is-applied-twice.md), because a try that could not be taken back was judged by its tag. So each such place was listed, and held to one rule.
A try is undone by a rollback, or its plan is on a list of those that leave nothing behind (`strategy.LeavesNothing`), and the store has said that this plan is the one that ran.

## Second runs

| Place | Why it runs again | What makes that right |
| --- | --- | --- |
| `runConditionally` | Its tag was not `1` | Nothing. Deleted. |
| `runProbed` | The row was busy or missing | `LeavesNothing`. New: a savepoint for the probe's own errors, and `confirmHarmless` if a migration has overtaken it. |
| `runListed` | A listed commit was decided | `LeavesNothing`. New: `confirmHarmless`. |
| `Watching` | A table became crossed meanwhile | It had a list of its own, which missed `pg_notify`, `set_config` and signals. Now `LeavesNothing` and `confirmHarmless`; any other is rolled back, or gets `40001`. |
| `takeEarly` | A read that went with deferred updates needed a barrier | A plain read with no function. It fails if a migration has overtaken it. |
| `runAhead` | A key was refused | A savepoint. Its sequences have a gap. |
| `Try`, `undoOutplanned`, `runWrites` | A flip, a failover or a migration | The store's whole transaction is dropped, if it had nothing else. Or a savepoint, for a `Repeatable` statement. |
| `excludingChildren`, `yieldingToChildren` | A child was under way | A savepoint. |
| `besideProof` | A join's rows changed | Built-in functions that are not volatile, under the table locks and schema check of `execHeld`, and a savepoint. |
| `startOver` | A filter failed in a fetch, or a policy's table changed | Savepoints. |
| Carpools, parties and tallies | Another session's transaction gave no answer | `PlainRead` or `PlainJoin`. A carpool fails if it has written, and a party's transactions roll back. |
| `runOnStandby` | The standby could not answer | A standby cannot write. |

## Work outside the transaction

The rule above takes a rollback for an undoing. It is none for a slot, `dblink`, a program, or a foreign table, whose server commits first. A poll [lost its events](bugs/repeated-poll-loses-a-slots-events.md) that way.

| Option | Verdict |
| --- | --- |
| Add each such function to the lists of each place above | One more spelling each time. |
| Repeat nothing that is volatile or has dynamic SQL | Most triggers are one or the other, and would fail at each failover. |
| **List the volatile functions that roll back, and take any other that cannot be read for one that does not** | Chosen. A test holds the list against each version's catalog and contrib. |

That gives a trait, which keeps a statement off every shortcut. The session counts such statements as they are sent, with the pieces that the router runs for them. The one loop that repeats anything fails a try that has moved the count.
It cannot tell whether the store got as far as the call, so it gives `40001` either way.

Dynamic SQL goes by names: of those functions, and of the functions, views and tables that lead to one. If its text could be anything, it goes by whether the database has any such function that the application has added, or the store has a feed.
The first form left the feed out, and [a job runner lost events](bugs/poll-from-a-rows-text-is-repeated.md). It also counted [a reset of statistics](bugs/statistics-extension-fails-dynamic-sql-at-a-failover.md), which most databases have.

## Barriers that are skipped

| Place | What stands in for it |
| --- | --- |
| The children of an own new row | [A guess](bugs/half-a-commit-is-seen-under-an-own-parent.md). Deleted. |
| A table with no mark | The lease: no commit is decided before every router knows of its mark. |
| A probed read, and a join's pinned fetch | The row's `xmax`, and a unique index that the store still enforces. The comparison must be that index's, which a value's own collation broke. |
| A listed read, and a glance | The listing goes in the read's flight (`models/listed.pml`, `glance.pml`). |
| A tally | The indexes have no entry that the snapshot lacks (`models/tally.pml`). |
| A join's idle fetch | Its filter is false, or its driver is proved empty. [That is no reason for a total](bugs/total-under-false-filter-is-null-on-busy-store.md). |
| `runAhead` | An insert that finds its parents has locked them, so it has waited for whoever was changing them. |
| A pipeline of writes | One barrier for the joint plan, which now has all that its statements have. |

A savepoint would have made the conditional update right too. It [had lost before](general-path.md) for giving each update a subtransaction, so it was not tried again.
