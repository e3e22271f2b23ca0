# Whose keywords

cleave has one parser, PostgreSQL 17's, and stores of 15 to 18. On 15, `system_user` is a column's name, and the parser took it for a function. A `DELETE` across
stores then [removed the wrong rows](bugs/delete-by-column-named-system-user-removes-other-rows.md).

`pg_get_keywords()` has 35 new words from 15 to 18. Thirteen of them cannot be every kind of name: one is reserved, and twelve cannot name a function, a parameter or a
type. A test puts each of the 31 that 16 and 17 added in some twenty places of a statement, and the other 18 need no care.

## Options

| Option | Why not |
| --- | --- |
| A parser for each version | Three copies of the C library with the same symbols, and three types of tree. |
| Quote the client's text as it arrives | Stores print text too, without quotes: views, defaults, triggers, types, column names. It reaches the parser from about thirty places, most through SQL that is put together by hand. It would also shift errors' positions. |
| Pass the version to each parse | The same thirty places, most with no catalog at hand, and a new one would be wrong by default. |
| `quote_all_identifiers` for what stores print | It also quotes `now` and `nextval`, and the table names by which stores and routers know each other's marks. |
| **Quote inside `analyze.Parse`, by a version that the process knows** | Chosen. It is a global, which is true to the facts: a process serves one database. Locations and errors are mapped back, so no caller can tell. |

The printer needed nothing, as it quotes all that 17 would.

## Stores of two versions

A client's alias `system_user`, or a `DO` block's variable, is quoted before the statement goes to any store of a split database. Stored code is not rewritten, since its dynamic SQL could not be. Instead one
query lists the objects that the two versions would read differently. It blocks a move, and a later DDL's commit.

The first guess was that only `system_user`, functions and types needed that. But a move of a table with a column `json` failed, first in the comparison of the schemas
and then in the relay, because 18 prints that name in quotes and 15 does not. Such a column is ordinary, so both comparisons were mended. A table of such a name is rare, and its
printed name is a key in many places, so it is on the list.

No router sees an alias of that name in dynamic SQL, so [the newer store's function refuses](bugs/alias-system-user-in-dynamic-sql-is-misread.md).
