# A copy is proved before each flip

A move used to be verified once, after its first copy. Outside tests then found eight ways in which later DDL damaged the follower, and a flip
handed over to each. Those causes are fixed one by one in `bugs/`. This is the net under them.

Both stores keep a list of *doubts*. A table gets one when its capture begins, when DDL locks it or replaces a function that it uses, and when it is
read again. A comparison reads the doubts first, and drops just those if it finds the rows equal and the follower's indexes whole. A flip compares the
doubted tables before its stall, and looks at the list again behind the fence, where no DDL can commit.

| Option | Why not |
| --- | --- |
| Verify the whole group again after any DDL | One new partition would cost a comparison of terabytes. |
| Keep the proof in the job | DDL would have to reach the control members in its transaction. |
| Compare in the background after each DDL | Migrations come in series, and each would throw the work away. The price of waiting is a slower reversal after DDL on a large table. |
| Never compare in the stall | A small table that is truncated all the time would keep its group from flipping. So up to 1 MB is compared there. |
| Start a table's copy again on any DDL | It makes K46 worse. Only the indexes that the DDL has made are suspended. |
| Check an index by a query that should use it | The planner may take another index, or scan the table for each row. `amcheck` does it properly, and its C function can be declared as a temporary one. |

The proof first came before the look at the traffic, and any that took over a second had the whole check repeated. With DDL every second or two on
starved cores, a flip then never found its moment. The proof now comes last, and a flip gives up after 20 long ones.

A comparison holds a lock in the owner, and now runs beside migrations. So it gives way to DDL as an index build does.

## Grades of doubt

That price was too high. After a `COMMENT`, a reversal of 20 million rows took 143 s, and a way back is needed most just after a deploy. All eight bugs had changed
a layout, an index or a file, so a doubt now says what it is about, and whether a flip waits for it.

| What happened to the table | Doubt |
| --- | --- |
| DDL locked it, and its layout and indexes are the same | None |
| Another layout, with no rewrite | Its rows, in the background; pressing if it has no key, a new name, or another fill in each store |
| A new index | That index, in the background; pressing if it calls the application's functions, whose entries may depend on settings |
| A rewrite, a reload, a redefined function, a difference that was found | Pressing |

The mover starts 3 s after the last new doubt, which answers the series of migrations. That check never makes DDL wait, and a flip cancels it.
Up to 8 MB is still compared first, whatever the grade.

At first no change of layout was pressing, and [a ninth bug](bugs/keyless-rows-doubled-by-tsquery-default.md) was handed over unseen (N9). What is left unawaited cannot change a row.
Such DDL writes no tuple. The one value that it stores is a new column's fill, which the flip compares. The outbox of a table with a key holds no values, and a change of the key's
meaning is a reload. The relay reads and writes whole rows under a lock, and only if both stores' layouts are still those that it has paired. So the DDL leaves the copy as sound as any
batch does, and each batch [checks itself](#nothing-is-trusted-unseen).

## The follower has the last word

The mover's look at the doubts was still an earlier look. A migration could empty the copy after it, [without meeting the fence](bugs/reversal-hands-over-to-an-emptied-copy.md).
Now `cleave.take_over` shuts out whatever can change the copy, and then looks at its own loads and doubts. If it finds one, it records that it declines this epoch, and the old owner takes
the group back. So the point of no return has moved from the hand-over to the take-over. An upgrade doubts every table, so no copy takes over on an older version's word.

| Option | Why not |
| --- | --- |
| Only fail in `take_over` | The old owner has handed over, so the group would have none. |
| Seal the follower before the hand-over, so that changes to it fail | One more replicated write in each stall, and a seal that someone must lift after every back-off, also if the mover is dead or the follower down. |
| Make every such change enter the owner's fence too | That rests on each router path doing so, which is what failed. |

Declining costs a sound flip one query. The other ways to change a copy go through the outbox, where each entry is now written under the fence: a repair's were not. `models/flip.pml` has them all.

`test/finds/moves/nothing-is-lost-at-any-step.py` brings them about on a cluster, with the mover or a router paused at each of about 30 points, and compares the rows with the writers' own record.
At 43e2907f it loses a whole table.

## Nothing is trusted unseen

Outside tests then had five more ways to a wrong copy, and verification saw none. Each was a case that a list lacked, in a place that trusted whatever it did not list.

**Batches.** Nothing looked at a row after the first verification. Now each piece ends, in both stores and in the messages that it sends anyway, with the count and the sum of the hashes of its rows.

| Option | Why not |
| --- | --- |
| Compare all of a batch's keys after its last piece | It would also see one piece undo another's work. But it adds a round trip to each flip's stall, and one more step for DDL to fail. |
| Fail the piece on a difference | It would fail again for good. A doubt commits with the position, keeps flips out, and leads to a report that names the rows. |
| Verify the whole group before each flip | Hours, just when a way back is needed. |

The check cannot see a key that finds no row in either store. That is left to the rule for types. A table with no key has no rows to look up. So its inserts return what they have stored, which must be what came, and its generated values are always the owner's. If it is confined, its rows are only counted.

Four runs each way, in turn, on four cores of a busy machine, with rows of six columns:

| A drain of | Without the check | With it |
| --- | --- | --- |
| 100,000 updates | 0.41-0.46 s | 0.57-0.69 s |
| 100,000 inserts | 0.24-0.30 s | 0.38-0.56 s |
| One row in each of 100 tables | 19-32 ms | 36-50 ms |
| 49 updates | 3-14 ms | 11-17 ms |

**Types.** Verification hashes the text that the copy carries, so it cannot judge that text. Only listed types are trusted now, and any other value is printed, read back and compared byte for byte where it is stored.

| Option | Why not |
| --- | --- |
| Refuse every type that is not listed | It would stop the moves of every extension's type that nobody has looked at, and of every `jsonpath`, though nearly all their values read back. |
| Carry the stored bytes | A function that makes a value of any bytes would have to be open to a confined table's owner, and a newer version's bytes may mean nothing to an older one. |
| Try PostGIS's boxes too | Their input functions leave bytes unset, so equal values differ. They are refused. |

Reading the contrib types' output for the list turned up one more: an `issn` prints without its issue's number.

**Generated values.** To carry every stored one would be right by construction, but a carried table's writers take turns, and large tables often have a `tsvector`. So one is carried unless it calls only immutable built-in functions, and prints no type that a setting has a say in. A million rows take 6.5 s so, against 3.8. The batches' check is the net under that rule.

**Indexes.** DDL suspended an index by a look at the table's load that was neither locked nor, at `REPEATABLE READ`, current. It now locks the load, or gets `40001`. Whatever else may leave an index suspended, `cleave.take_over` declines the group.

`test/finds/moves/random-tables-arrive-whole.py` draws tables of every type in `pg_type`, and fails for a type that it has no values of.
