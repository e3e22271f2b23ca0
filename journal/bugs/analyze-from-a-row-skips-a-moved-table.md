# An ANALYZE from a row skipped a moved table

- **Found by** an outside test of faults, run by a model.
- **How it showed.** It succeeded, and had analysed only the placeholder.
- **Cause.** The router looked for the word. The read guard did see each `ANALYZE`, and let it pass as DDL.
- **Fix.** The guard refuses it on a router's connection, also in a procedure that commits. The search for the word is gone.
- **Test.** `test/finds/sql/analyze-from-a-row-skips-a-moved-table.py`.
- **Cost.** None for other statements.
