# How could one statement write several stores?

A checkout written as one `WITH` takes stock, inserts an order and opens an invoice, and gets `0A000` once those live apart. So does a load from a
temporary table, and Django's `select_for_update` over a join.

**The design below is only a patch,** `experiments/spanning/stages.patch`. It has a known wrong answer, and has never been through all the tests.

## Options

| Option | Verdict |
| --- | --- |
| Send each query of the `WITH` as a statement of its own | Wrong. Each would have its own cut and see the others' writes, and a key within a store would be checked between a parent's delete and its children's. |
| One cut, and a statement for each query | The same trouble with keys and `AFTER` triggers, and five round trips for that checkout. |
| One cut, and a statement for each turn of a store | Chosen. The checkout takes four. |

Under a cut, [a join](joins.md) has already replaced every table that is only read by fetched rows, and tied each target to the rows that qualified. That tree can be cut anywhere
between the queries of its `WITH`, since those learn of each other only by `RETURNING`. So the new code only arranges the parts, and carries rows between them.

- **Types.** A store is asked about a copy of the stage with each write turned into a `SELECT` of its `RETURNING`. Describing it gives names and modifiers, but hides domains and collations, so `pg_typeof` is asked too.
- **Keys between stores** seemed to need nothing: their notes gather until the statement ends. After an error they are dropped, since a later stage may have had the parent.
- **A store with two turns** could tell them apart by a table, a key or a trigger that they share. That is refused.
- **No cut** is taken if one stage does all the reading, as in that checkout. Its snapshot is the statement's.
- **A temporary table** becomes a query of the same name, in the first store. That plan is not kept, since the next session's table may have other columns.

## Locks in two stores

The first idea was two stages on one cut. PostgreSQL tests a changed row again with the newest versions of all locked rows, and a first stage would have only its own. It would drop a
row for `o.total = i.amount` after a transaction that changed both. So the whole join runs for each store, locking only there, with the rows' keys as hidden columns. A turn that returns only rows which earlier turns
have locked is the answer. Earlier turns can leave locks on rows that are not returned, as PostgreSQL's second test does.

## What was tested

All on PostgreSQL 15 and two cores, and before the patch was last rebased.

| Test | Result |
| --- | --- |
| 33 chosen statements and 11 on keys, each alone, at `READ COMMITTED` and at `REPEATABLE READ`; 168 generated ones, between flips | As on one PostgreSQL. No fault was planted. |
| One run of five clients through two failovers, a reversal, a flip, a killed router and 16 deadlocks | 9,546 commits. None was lost, doubled or partial, and no read was torn. |
| `spanning-statement` at 30 orders/s for 60 s | None failed, and the p99 was 3 s. The split outlasted the load. |
| The same at its best rate, without the stored function, which blocks the move | 8 a second against 1,072 unsplit. Other tests had the same cores, so that says little. |

Some fifty more statements, aimed at its edges, found five faults, which the patch has fixed: a query that drew ids past its reader's `LIMIT`, a temporary table's rows without their type,
an `ORDER BY` number that reached a hidden column, a nested `WITH`, and a needless privilege.

## What is wrong

A model that had not written it found two more, in 21 statements. The wrong guess was that the order of unrelated parts does not matter. PostgreSQL runs a write that nobody reads after the main statement, and the stages run it before, which is the likely cause of both.

- `WITH k AS (DELETE FROM parent WHERE id = 1) INSERT INTO child VALUES (1)` succeeds if the key between their stores cascades. PostgreSQL gives `23503`.
- If two parts fail, the error is the other one's.

The plainest fix for the first is to refuse an unread write whose table has a key to or from another stage's.

## What is left

- The rows of one stage narrow no fetch. An `UPDATE ... FROM` another store's `UPDATE` fetches its whole target, and `cleave check` blocks it for a large table. The cursors on the cut already take their keys late, so a stage could drive them.
- The hot row of such a checkout is held through all later stages and a two-phase commit. Stages that do not need each other could run at once.
