# One now() in every store

An order's `created_at` default and the `updated_at` trigger of its stock row differed by the time between two statements.
PostgreSQL takes a transaction's time from its own clock when a message arrives, and nothing in SQL can set it.

## The first design, and why it was replaced

It rewrote stored code to call `cleave.now()` in every store but the first, whose definitions clients see. Code in the first store, rules and dynamic SQL
kept their store's own time, so a transaction that ran them had to begin there, which the router foresaw by a habit for each first statement.
A wrong guess cost `40001`: 6-18 orders in the first 2 s of a cold sale, with no fault. Each form that the rewriting missed was a wrong time. Over twenty bugs came of it.

## The options

| Option | Outcome |
| --- | --- |
| A function `now()` ahead of `pg_catalog` on the `search_path` | Misses every stored expression, which holds the function's OID. |
| An extension in C | Exact, but stores would no longer be stock PostgreSQL. |
| A last trigger that corrects any column equal to the store's time | Misses `now() + interval '1 day'` and every comparison. |
| Always take the first store's time | Puts that store on every transaction's path, and cannot serve such code in two stores. |
| Give `now()` a body in SQL, which the planner puts in place of each call | **Chosen.** It reaches views, rules, defaults and dynamic SQL, and changes no definition. It had been rejected because it edits PostgreSQL's catalog, which `setval` has since needed anyway. |

A store is told the time only if a statement there may read it and the time is from elsewhere, once for each transaction. So a transaction in one store pays only about 8 µs more to plan a call.
These figures are from one run each, on a busy machine.

## What the body cannot reach

`CURRENT_TIMESTAMP` and its like are nodes of their own, and no row of the catalog governs them. So the rewriting and the habits remain, for those alone.
A schema that writes `now()` makes no guesses and gets no `40001`.

| For keywords in the first store | Outcome |
| --- | --- |
| Rewrite its functions too | Would end the habits. But `pg_dump` reads `prosrc` itself, so every dump would show the change: a different answer in place of an error. |
| Wrap stored trees in an implicit cast, which is not printed | Read, not coded. It is hidden only at the top of an expression, so it serves defaults and not views, and no function's source. |
| Rewrite them inside the late transaction, and undo that | Not coded. Such transactions would wait for each other on catalog rows, and a read-only one could not. |
| Always take its time, if it has such code | Not coded. It costs each such block a round trip and a connection, which a sale cannot afford. |

Dynamic SQL in the other stores passes through `cleave.shared_query` as it runs. In the first it counts as a keyword if one may run there. That test began as
"any function's source has one", and refused a transaction for a column's label in a moved function. It now parses the function, and goes by where its tables are.

## The word 'now'

The router spells it out in constants and parameters. A text from a table is seen only by the type's input function, so that gets a wrapper.

| Option | Outcome |
| --- | --- |
| A wrapper in `pg_type.typinput`, always | Would let the router forget the words. But only C can report a soft error, so from PostgreSQL 16 it breaks `pg_input_is_valid`, `ON_ERROR` and `JSON_VALUE` for times. |
| The same, from when stored code first needs it | **Chosen.** A time value then takes 1.3 µs longer to read. The break is [a known issue](../README.md#known-issues) of those stores alone. |
| Bodies for `textout` and the input functions, which the planner then puts in place of a cast | Tried on 15 and 18, with `cstring` made a base type. It keeps soft errors, and reached views and PL/pgSQL's assignments. But `date_in` has too few arguments to be inlined, arrays and JSON stay out of reach, and every cast from text changed its plan and took 3 µs longer to plan. |
| Take that store's time | Refused a date read from JSON in each of two stores. |

## The setting is signed

A plain `cleave.now` would let any role backdate an audit trigger or pass `expires_at > now()` in a policy. The value
carries a hash of the token and the store's own time, so it is good for one transaction. The hash is checked at each
call, and only while the setting is there. That takes about 6 µs: a bulk insert with a default of `now()` goes from 0.7 to 7 µs a row. So a statement's own `now()` is still passed as a parameter. Folding the token into a cached plan would be quicker,
but `debug_print_plan` shows plans to anyone.

## BEGIN

The router's clock for every transaction block would be simplest, and would cost each one a statement. So the store's time stands if the first statement follows within 5 ms.
At first the router measured this when it ran the statement. On a loaded machine its own parsing took longer than that. It now times only its wait for the client.
