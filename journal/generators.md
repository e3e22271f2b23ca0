# Do the generators find the bugs that they once missed?

The random tests of 4c74281 passed while outside tests found wrong answers in forms that they never drew. `TestRandomForms` in `test/differential` now draws those forms.
It was copied into 4c74281 and run there with its usual seed, on PostgreSQL 15.

| Form | At 4c74281 |
| --- | --- |
| Sorted subqueries, locking subqueries, grouping sets, names in two schemas, temporary views | Each fails. |
| Rows that change partition, policies for each command, keys of two types, DDL between a Parse and its Execute | Each fails. |
| Pages of `UNION ALL`, `NOT IN`, locked pages | They pass. They guard [a later change](bugs/K68.md) to how many rows are fetched. |

DDL in each phase of a move is drawn by `test/finds/moves/random-ddl-in-each-phase.py`, which [fails there too](bugs/function-ddl-fails-in-follower.md).
