# A join that named one `WITH` query twice lost rows

- **Found by** an outside test of the core, run by a model.
- **How it showed.** Transfers between two of one owner's accounts went missing, and a `DELETE ... NOT IN` removed too much.
- **Cause.** A fetch tests all its links from one table on one row of it, but the two mentions show different rows. The random comparison seldom joined both to one table.
- **Fix.** A link records the mentions that it passes through, also when it is inherited, and a fetch keeps only the links of one.
- **Test.** `test/finds/sql/cte-used-twice-loses-rows.py`, and `TestRandomStatementsThatNameOneQueryTwice`.
- **Cost.** Such a table is narrowed by the first mention alone.
