# Checkouts of one row deadlock over a key

- **Found by:** An outside test of d156896f.
- **Showed as:** `40P01`, where the row would have put them in line.
- **Cause:** `lockAndRun` runs deferred inserts ahead of the update that came before them.
- **Fix:** Open.
- **Test:** `test/finds/hot/checkouts-of-one-row-deadlock-over-a-key.py`, which is expected to fail
