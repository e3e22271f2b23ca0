# A handler missed FOUND after too many rows

- **Found by:** The generated functions of `test/routines`, at seed 57. No release had it.
- **How it showed:** In a function that spans stores, a handler saw `FOUND` as false after a write had returned several rows `INTO` a variable.
- **Cause:** The copy raised that error before it set `FOUND`. PostgreSQL does so afterwards.
- **Fix:** The same order.
- **Test:** `take_all` in `test/routines/testdata`.
