# A function that assigned to a field of a row was not read

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** With `DECLARE u users` and `u.id := ...`, a function's setting was lost, its advisory lock was taken in the wrong store, its `now()` was its store's own, and its `COMMIT` got `2D000`. What a record's initial value did stayed on the pooled connection. A function in Python lost its setting and time too.
- **Cause:** The parser has no catalog, and took `u` for a scalar. A body that did not parse, or was in another language, was opaque but otherwise empty. The tree omits a record's initial value.
- **Fix:** Each field that the parser misses is declared in a block around the source, with the variable's name as its label. A record with an initial value is declared as a scalar. Any text that still does not parse is searched as dynamic SQL is.
- **Test:** `test/finds/sql/function-that-is-hard-to-read-keeps-its-effects.py`, `TestBodiesAreParsedWithoutACatalog` and `TestCodeThatCannotBeParsedIsSearched`.
- **Cost:** One more parse for each such field, once for each catalog.
