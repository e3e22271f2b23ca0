# Changing a group that has moved

## The problem

After `finish`, a team's new table landed in the first store and could never join its group. So its own trigger that wrote the
table was refused, and so was a materialized view of its own tables. Groups could change only in the first store.

## New tables

Every store runs the DDL, so the table exists everywhere and only its owner needs choosing. Each store could have decided by itself
from a copy of the patterns, but a store knows only the groups that have visited it, and two would disagree where patterns overlap. So
the first store decides and the router tells the rest, in the same transaction. It costs DDL one round trip, and one more for each
store if a table joins.

A table that `check` would not let move stays in the first store, as it did before. Refusing it would have broken migrations that work.

A materialized view cannot be copied: it holds the rows of its last refresh, and takes no insert. It joins a group that rests in
another store, and then blocks that group's next move. Refreshing it at the flip was rejected, since that changes what it shows.

## Existing tables

| Option | Why not |
| --- | --- |
| A move of one table into a group that is live in the target | Fence, epoch, outbox and position are all by group. Each would need a second kind. |
| Regroup in all stores by two-phase commit | It needs a router's committer, and buys nothing if no table changes stores. |
| **Regroup within one store, and move a passing group otherwise** | Chosen. It adds no protocol. |

Routers send the table to the same store before and after, so its store and the first can commit one after the other. If the command
dies in between, the comparison that precedes every copy sees the difference and stops a move.

The danger is a new group that begins in another store. If the first store's commit failed, the next group would get its id, and two
stores would own epoch 1. So that id is reserved in a transaction of its own.

The first version left a table's sequence in the passing group, because no declaration names it.

## Without the first store

A test killed the first store and ran a team's statements through a router that had served nobody. SQL's `PREPARE` failed, which always
asked the first store. By reading, so would `ANALYZE`, and any statement at all on a router that had not yet read the first
store's OIDs, which it now does ahead. Catalog queries still need the first store, whose OIDs they give.

## A table that a pattern matches and the group cannot take

An unlogged table named like a moved group's pattern stayed in the first store, as intended. But the next `cleave group apply` of the unchanged file matched it,
and asked for `--move`, which `check` then refused. The team could no longer change its group. A declaration now applies the same test as a birth, to the tables that
the group's earlier patterns match. Applying it to new patterns too would have silently left out every table whose sequence has been used.
