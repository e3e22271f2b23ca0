# A dropped index ends a session

- **Found by** `TestScatteredSchemasGetOnePostgreSQLsAnswers`, once, beside its migrations.
- **How it showed.** The first update of a hot table lost its connection, with a panic in the router's log. Nothing was applied.
- **Cause.** An index's term was empty, and its parse had no target to take. PostgreSQL prints nothing for an index that was dropped after the query's snapshot; that this happened is inferred.
- **Fix.** An empty expression is an error, so the statement runs with no rehearsal.
- **Test.** `TestAnEmptyExpressionIsAnError`. Nothing forces the race.
