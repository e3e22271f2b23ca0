# A short line is refused for another row's crowd

- **Found by:** An outside test of d156896f.
- **Showed as:** Four of twelve orders of a quiet row got `40001`.
- **Cause:** `markCrowds` counts waiters by statement, over all rows.
- **Fix:** Open.
- **Test:** `test/finds/limits/short-line-is-refused-for-another-rows-crowd.py`, which is expected to fail
