# A timeout is ignored behind another's long statement

- **Found by:** An outside test of d156896f.
- **Showed as:** An insert with a timeout of 500 ms succeeded after 5.7 s.
- **Cause:** `makeRoom` has one plain mutex for all long texts.
- **Fix:** Open.
- **Test:** `test/finds/limits/timeout-is-ignored-behind-anothers-long-statement.py`, which is expected to fail
