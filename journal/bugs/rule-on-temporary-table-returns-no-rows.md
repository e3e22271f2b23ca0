# A rule on a temporary table returned no rows

- **Found by** an outside run of PostgreSQL's own suites, by a model.
- **How it showed.** The rows that the rule selects never reached the client.
- **Cause.** It was not traced by itself. The same had been mended for permanent tables.
- **Fix.** It passes since the changes to [how a lone write runs](../commit-step.md).
- **Test.** `test/finds/suites/rule-on-temporary-table-returns-no-rows.py`, which fails at 4c74281.
- **Cost.** None.
