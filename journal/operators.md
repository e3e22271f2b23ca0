# Telling operators what clients meet

`cleave status` said "All is well" while every checkout failed, because it judged processes alone. `cleave check` printed
12-47 KB for a group of a real application. These choices were made on what they report, and none was timed.

## Which errors are cleave's

| Option | Why not, or why |
| --- | --- |
| By SQLSTATE, from the existing counter | PostgreSQL gives `40001` and `0A000` too, and a counter has no statement. |
| Every error that a router makes | Routers also raise PostgreSQL's own: a foreign key's violation, a timeout, an unknown portal. |
| By origin and SQLSTATE together | Chosen. An error from a store has a routine's name, and one from cleave's functions names them in its context. |

A router keeps 200 kinds, each a SQLSTATE and an abridged shape, so the metric's series are bounded too. It takes the rates
itself, since `status` is one short run. Retries are judged by their share of all transactions, and all shapes together:
a list of varying length would otherwise spread one failure thinly over many shapes.

A flip is blamed by epoch, not by time. The router notes each used group's epoch when a kind first fails, so no clocks are
compared, and what failed before the flip is not laid at its door. A router that has restarted has forgotten that.

A long queue is not a problem by itself, since 5,000 orders a second that wait 10 ms are a queue of 50. So the wait is
estimated from the queue's length and its rate. Only a long queue is read twice, and an ordinary `status` is no slower.

`status --check` also gates rolling restarts, which an application's steady refusals would hold up for ever. Hence `--check-members`.

## "Nothing was applied"

Every error without a SQLSTATE used to become `40001`, which is true only if each commit path remembers to say otherwise.
A list of harmless errors would not mend that: the errors that follow a lost commit are the same lost connections and
timeouts that precede one. So the session records whether its statement has sent a commit, and the error's type does not count.

## Check

Findings are ranked by recorded rate. After the first three, each other kind gets a turn, so that three hundred triggers
cannot hide one direct client. A long statement loses list items first, then select lists, then conditions.

A statement on a table that no catalog had was taken for one on a temporary table. A migration that creates, reads and
drops a table within moments looks just so. The router knows the session's temporary tables, and now records which it was.

## Suggest

Modularity alone can part an order from its lines, because reads and keys pull the lines towards the products. Shared writes
now bind: two tables of which each is written with the other, and a child that is written with its parent. That needed
one-table writes to be counted, or every table would seem never to be written alone.

It has a price. In the sample shop, where one checkout writes five tables, `suggest` proposes one group for them all,
and the customers join it. Parting those is a choice about teams, which traffic cannot make.
