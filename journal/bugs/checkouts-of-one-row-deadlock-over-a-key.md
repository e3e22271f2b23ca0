# Checkouts of one row deadlock over a key

- **Found by:** An outside test of d156896f.
- **Showed as:** `40P01`, where the row would have put them in line.
- **Cause:** `lockAndRun` runs deferred inserts ahead of the update that came before them.
- **Fix:** An insert with a key that another client could choose stays behind the update.
- **Cost:** It runs under the row's lock, as in PostgreSQL. If the other took the key meanwhile, it gets `40001` and not `23505`.
- **Test:** `test/finds/hot/checkouts-of-one-row-deadlock-over-a-key.py`
