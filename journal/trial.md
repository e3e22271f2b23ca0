# Timing reads before a flip

`check` estimates rows from shapes without values, and four of Redmine's 21 pages got over six times slower with no warning.

| Option | Verdict |
| --- | --- |
| Record values in the first store, and let `check` run them | The record would hold customers' data, and a superuser would run the application's SQL. |
| Run a share of live reads twice | It doubles their load for as long as a move lasts, and misses a rare one. |
| **Keep one run of each shape in the router's memory, and repeat it on demand as its own user** | Chosen. It is copied only when the shape is first counted in a period, so other runs pay nothing. |

The trial takes no cut, since that would mark the tables and slow their writers for the sake of a measurement. It does not block a flip by itself, because one slow moment would then block it at random.
