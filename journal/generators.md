# Do the generators find the bugs that they once missed?

The random tests of 4c74281 passed while outside tests found wrong answers in forms that they never drew. `TestRandomForms` in `test/differential` now draws those forms.
It was copied into 4c74281 and run there with its usual seed, on PostgreSQL 15.

| Form | At 4c74281 |
| --- | --- |
| Sorted subqueries, locking subqueries, grouping sets, names in two schemas, temporary views | Each fails. |
| Rows that change partition, policies for each command, keys of two types, DDL between a Parse and its Execute | Each fails. |
| Pages of `UNION ALL`, `NOT IN`, locked pages | They pass. They guard [a later change](bugs/K68.md) to how many rows are fetched. |

DDL in each phase of a move is drawn by `test/finds/moves/random-ddl-in-each-phase.py`, which [fails there too](bugs/function-ddl-fails-in-follower.md).

## Generated schemas

Two tests in `test/checkouts` mix the schemas of `quirks.txt`. Each was copied into 43e2907f, and run there for three minutes, on PostgreSQL 15.

| Test | At 43e2907f | Since |
| --- | --- | --- |
| One client, batched and not | 13 of the first 32 quirks gave other answers. | None does. |
| Scattered over three stores, through joins and standbys, beside writers and DDL | One of the first three seeds did. | None of about 25 seeds does. |

That is no long run. The second test has found no new bug, while outside tests that read the code found five wrong answers in joins. Its probes each use one column of one table.
