# A frequent unnamed statement answered as a prepared one would

- **Found by:** Reading, and then comparing with one PostgreSQL. No release had it.
- **Showed as:** An upsert whose partial index is chosen by a parameter got `42P10` from its 38th run. A bad value gave no error if no row matched, a cast that a `NULL` should have spared failed, and notices from parsing stopped.
- **Cause:** The router kept such statements prepared, and PostgreSQL then takes a plan for any values, which works nothing out ahead.
- **Fix:** `strategy.ReuseOf` allows only statements with nothing to work out, and one whose parsing gives a notice is not kept.
- **Test:** `TestReuseOf`, `TestFrequentUnnamedStatementsAreAnsweredAsIfParsedAfresh`.
