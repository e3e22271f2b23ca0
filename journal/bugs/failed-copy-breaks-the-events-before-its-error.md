# A copy's error broke the events that came before it

- **Found by:** New seeds of `test/routines`: 507, 917 and 940.
- **Showed as:** `25P02` in place of a function's own error, just after its first `RETURN NEXT`. And `40001` for the client's `ROLLBACK TO`, after an error had left two blocks and a handler had raised another.
- **Cause:** The router acts on a run's events once that has ended, by when the error had failed its store. It asked that store for a set's columns, and left it owing the release of a savepoint.
- **Fix:** A copy with a handler or a set tells of its error, and raises it only in a further run. The first fix asked for the columns earlier, and so missed the savepoints.
- **Test:** The last cases of functions in `test/routines/testdata/cases.txt`.
