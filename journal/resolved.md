# How is a statement known to be safe to defer?

A list of names decided that: these operators, those casts. Whatever it overlooked counted as harmless, and outside tests found twenty ways past it. 25,230 random checkouts on friendly schemas had found none.

| Option | Verdict |
| --- | --- |
| Add each find to the list | Several were second cases of bugs that had been fixed so. |
| Resolve names in the router | It would imitate PostgreSQL's rules for overloads and casts. |
| Defer nothing once the application has any operator or cast | Right, and coarse. It serves for triggers, whose statements no store resolves before it runs them. |
| `EXPLAIN VERBOSE` | It plans, which runs code, and it prints names. |
| A temporary function with an SQL body, and `pg_depend` | It is DDL, and built-in objects leave no dependency. |
| **Have `debug_print_rewritten` send the tree of a `Parse`** | Chosen. It has the defaults, and every OID. |

[Three trees are judged](../internal/hot/shape/resolved.go). The statement's says what it means. The rehearsal's is needed too, since a default is printed and parsed again under the client's path, where an overload may capture it.
The third is of what a batch evaluates, which must be immutable. Each takes two round trips, once for a statement, a router and a schema version.

`test/checkouts` now generates schemas from `testdata/quirks.txt`. One client uses each, so even a `40001` is a difference.

## What left the product

`experiments/wide-batching/restore.patch` brings all of this back.

| Mechanism | Why it could not be made right |
| --- | --- |
| The application's functions in a rehearsal or a batched trigger | A body is resolved only as it runs, and the planner folds what is called `IMMUTABLE` into a plan that clients share. |
| [An insert's triggers and policies](habits.md) | Their errors must come at the insert, so the rehearsal imitated them, and looked behind policies as a superuser. |
| [Strides](strides.md) | A trigger can tell which columns its statement names. |
| Batches on published tables | A feed shows the order of statements, and where each transaction ends. |
| [Allotments](allotments.md) | No recall reaches a router before a direct client's commit is acknowledged. |

Upserts and deletes in a branch stay, since PostgreSQL runs them in the client's own transaction.

## Ids drawn ahead

A ticket brought all the ids that its kind usually needs, so that no two orders drew from two sequences in opposite orders. The first idea was to fail such an order after a `setval`.
But its id is also lower than one that another client has meanwhile committed, which it may even refer to. So each id is drawn at its statement, in a turn like a branch's.

That cannot serve an order that is shown an id between two hot updates. A rival may have drawn under its second row by then, and would have to come both before and after it. It is a holder, and not a `40001`.
