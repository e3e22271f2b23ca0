# Fetching what PostgreSQL reads

## The problem

Vendure's checkout took 17 s with 400,000 payments and failed with `54000` at 1.4 million, after `cleave check` had passed.
Its ORM loads an order's payments as `payment LEFT JOIN order ... WHERE order.id = $1`. The router narrowed only the nullable side of an outer
join by its `ON`, so it fetched every payment. No test could have seen it: answers were compared, over tables of 200 rows.

So the test came first. `TestFetchesWhatPostgreSQLReads` counts the rows that a statement fetches, and allows five times those that
`EXPLAIN ANALYZE` reads on one server, plus 200.

## Options

| Way | Verdict |
| --- | --- |
| Read the narrowing out of one store's plan | Not built. No store has all the statistics, a placeholder refuses to be planned, and a plan's conditions are text that differs between versions. |
| Look rows up one key at a time, as a nested loop does | Not built. It takes a round trip for each row. |
| **Derive more narrowings from the statement, and ask the planners only for numbers** | Chosen. Each narrowing leaves the answer the same whatever the other tables hold, so they combine in any order. |

## What each part is for

The statements are from `testdata/indexed.sql`. The parts were added together, and not measured one by one.

| Part | Statement |
| --- | --- |
| An outer join's `ON` is applied again, to the other side, once something above rejects its NULLs | `bill LEFT JOIN sale s ... WHERE s.id = 7` |
| Constant conditions filter all that they can discard | `WHERE 0 = 1` |
| The planner says how many rows match a key. It had been a guess of ten. | `channel JOIN sale ON channel`, where one channel has every sale |
| A guessed top in any subquery that can run by itself | `(SELECT ... JOIN ... LIMIT 10) p LEFT JOIN buyer` |
| A top for each key | `EXISTS (SELECT FROM line WHERE article = a.id)`, with 25,000 lines an article |
| Links by any condition on two tables, if the estimate halves the rows | `ON u.id = s.buyer OR u.id = s.payer` |
| Lists as keys | `unnest($1) v JOIN sale` |

Values and links also pass along chains of equalities. That seldom saves rows, but it saves steps: an order's lines, their variants and the
variants' prices are two round trips and not three.

A `FULL JOIN` is the trap. Its own `ON` rejects NULLs on both sides, so applying it again to one side would seem to reduce the other as well.

## When the estimate is wrong

A plan is kept for a while, and was used for any values. One made for a rare state fetched every paid bill when asked for those.
Planning for each run would add four round trips to the smallest join. Instead a fetch that another order could narrow stops at 5,000 rows, or eight times its
estimate. The statement is then planned again for its own values, with that fetch taken to be larger. A plan that expects more than 5,000 rows is
not used for other values at all. This also covers statistics that are stale or missing.

## Long lists

Each literal became a parameter, so 66,000 overflowed the protocol, and 10,000 were parsed, printed and sent several times over. A list of 100 or more
is now one array, made from the text without a tree. Its type is the hard part: `real_column IN (16777217, ...)` compares as `real`, and `= ANY`
of an integer array would not. So the store describes `IN ($1, $2)` with only the first typed, and the second tells the common type.

## Domains

A fetched value was cast back to its domain, which checked it again. That fails for a row older than a `NOT VALID` check, and the planner
moved the cast above an outer join, where a `NOT NULL` domain met the made-up NULL. SQL has no cast that skips the check. Clients are told only
base types, so values now stay in those, unless the statement has something that can tell: an array, a row, a function or operator of the application's.

## What `check` blocks

Routers record no values, so `check` takes each to be selective and blocks only what no value could save. Blocking every whole-table fetch was the first idea.
But the `INSERT ... SELECT` that filled a table last week is recorded too, and would have stopped the flip. Hence the five runs.

`EXPLAIN` runs the application's immutable functions, and `check` is a superuser. So it explains inside a function that `pg_read_all_data` owns, and rolls back after each.

The first version estimated every recorded statement, and a flip after some thousands of random ones took over two minutes. Statements over small tables are
now passed over, and the rest share 30 s.

## Vendure

`TestVendure` ran twice with 1.5 million earlier orders, on six shared cores of a machine at a load of 100-200. Neither run had an error, and their 502 and 464 orders were
all paid for and allocated. The first failed the 2 s limit with 3.4 s, and had taken 2.9 s before any move began. The second passed with 1.98 s. It has not run on an idle machine,
so its checkout's ratio to one PostgreSQL is not known.

## Still open

- Keys that come out of a set operation or a recursive CTE narrow nothing.
