# Loading what has changed

## Problem

DDL returns once every router has the new catalog. That now holds before a split too: until then a function that had just been
created counted as doing nothing, and the setting that it made stayed on a pooled connection. But each load read and decoded the
whole schema, 3.4 MB of JSON for 420 tables of ten columns.

## Options

| Option | Verdict |
| --- | --- |
| Event triggers log what each command touched | Flat in the schema's size. But there are none until cleave's user is a superuser, and they do not report all that a cascade or a rename reaches. Not built. |
| Load the rows whose `xmin` is new | Misses every deleted row. Not built. |
| **A stamp for each relation and function, from its rows' `xmin` and `ctid`** | Sees deletions, a transaction's own changes and DDL that bypassed the routers. It still scans the catalogs. |

Names that many pieces print, of schemas, roles, collations and types in use, go into every stamp, so changing one loads everything.
So does a restart or failover. A test compares the result with a whole load after each of forty kinds of DDL.

## The catalog's share

`ALTER TABLE ... ADD COLUMN` through a router, 420 tables, five runs each on six shared cores of a machine whose load was about 100.
They are rough.

| | One store | Two stores |
| --- | --- | --- |
| Whole loads | 1,010-1,740 ms | 930-1,500 ms |
| Pieces | 260-320 ms | 490-710 ms |

## The stores' share

With four stores a statement still took 670 ms, of which the catalog was the smaller part. The stores' logs showed each running `cleave.reconcile` over its
whole schema, for 47-117 ms, one store after another. These are from [the same benchmark](every-statement.md), with 420 tables.

| ms | Add a column | Create a table | Ten statements in a transaction |
| --- | --- | --- | --- |
| One PostgreSQL | 1.6 | 3.5 | 5.9 |
| Before | 674 | 689 | 5,340 |
| The first four changes below | 179 | 181 | 756 |
| All five | 158 | 184 | 471 |

1. A store looks only at the relations that the transaction has locked, with their heirs and sequences. By itself that took `reconcile` to about 12 ms.
   A test requires that a look at everything then finds nothing to change.
2. The other stores work at once, unless the application's code takes part, and need no map of OIDs.
3. A transaction loads its own catalog only for a statement that can touch a key between stores. It did for most forms of `ALTER TABLE`.
4. The router reads each stored expression once, and no longer for every catalog.
5. cleave takes the replica role only to run DDL of its own. Setting it discards every plan on the connection, so each call had planned all its queries anew.

The first four were timed only together. We first blamed the scans alone, and the fifth showed only when the narrowed queries stayed slow.

The goal of 20 ms, flat up to 5,000 tables, is **missed**. A statement inside a transaction costs about 30 ms, and the commit about 120. That part still grows
with the schema: 18 ms for the stamps at 420 tables, then linking, and a list of OIDs from each store.
With 5,000 tables in one store, half of them in a group, a statement inside a transaction took 40-70 ms and a commit 600, on an overloaded machine.
Making that many through a router, in `DO` blocks on four stores, did not end in four minutes.

The first narrowed queries were quadratic when given the whole schema. The planner took `cleave.members` for empty, and scanned it for each relation, so declaring that group
did not end in 30 s. Each lookup is now forced through its index, and it takes 1.8 s.

A log of each version's locked relations would spare the stamps. But every relation points to its neighbours, so the router would still link them all anew. It is not built.
