# A comment between a string's parts is a syntax error

- **Found by:** An outside test, by a model.
- **How it showed:** A statement got `42601` if a string went on in the next line, after a `--` comment. PostgreSQL takes that.
- **Cause:** pg_query's scanner does not take a comment for white space there.
- **Fix:** It is given newlines in the comment's place. A function's PL/pgSQL body is still passed as it is.
- **Test:** `TestAStringGoesOnAfterAComment`.
