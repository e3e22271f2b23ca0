# A default was misread under the database's formats

- **Found by:** An outside test of clients and settings, run by a model.
- **How it showed:** Under `ALTER DATABASE ... SET DateStyle = 'SQL, DMY'`, a default of 3 February was stored as 2 March, and a time in India moved by 3.5 hours.
  So did intervals and floats under their settings. It took a deferred insert, or one whose default reads the time.
- **Cause:** A router writes such defaults into the `INSERT`. It printed them under the database's settings, and the client's connection read them under its own.
- **Fix:** Each query that prints a definition to run it again first calls `cleave.print_exactly`. That covers the failed indexes that a router or a seeding makes anew,
  and the comparison of schemas. No text of `money` or of a null in an array is safe under all settings, so `cleave.read_constant` reads those in a default that
  reads the time, and a table with a constant of `money` is not deferred.
- **Not done:** Fixed formats on all of cleave's own connections. Backups and the tables' own code take the database's from there. `test/finds/tools/databases-formats-change-no-value.py` moves and restores under six such settings, and no value changes (N29).
- **Test:** `test/finds/hot/default-is-misread-under-databases-formats.py`. The test machine has one locale, so no other `lc_monetary` was tried.
