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

## Figures

`ALTER TABLE ... ADD COLUMN` through a router, 420 tables, five runs each on six shared cores of a machine whose load was about 100.
They are rough.

| | One store | Two stores |
| --- | --- | --- |
| Whole loads | 1,010-1,740 ms | 930-1,500 ms |
| Pieces | 260-320 ms | 490-710 ms |

The goal of 20 ms, flat up to 5,000 tables, is **missed**. What is left all grows with the schema: the stamps (30-40 ms, and 15-25 to plan the
query), linking the rows anew in the router (80 ms, half of it one regular expression that has since been narrowed, with no gain that
this machine could show), and `cleave.reconcile` with the relisting of keys (80 ms in the first store and 130 in the other).
