# A short line is refused for another row's crowd

- **Found by:** An outside test of d156896f.
- **Showed as:** Four of twelve orders of a quiet row got `40001`.
- **Cause:** `markCrowds` counts waiters by statement, over all rows.
- **Fix:** No holder is refused for the length of a line. See [lines](../lines.md).
- **Cost:** A row that cannot keep up takes all of an application's connections, as on one PostgreSQL.
- **Test:** `test/finds/limits/short-line-is-refused-for-another-rows-crowd.py`, `sale/burst-of-holders-is-refused-after-a-split.py` and `TestALineThatMovesKeepsItsWaiters`
