# A materialized view in a published schema stayed behind

- **Found by:** Splitting Tryton's database, which had a publication `FOR ALL TABLES`.
- **How it showed:** A view of one group stayed in the first store, so only its owner could refresh it, within a join's limits. `check` advised putting its tables in one group, where they were.
  After `--carry-feeds` had listed the schema's tables, `check` no longer named the view at all.
- **Cause:** A published schema ties a new table to its store. The same test was applied to views, which no publication has. And `check` assumed that a view could still join a move that had begun.
- **Fix:** Neither holds any longer.
- **Test:** `test/finds/teams/publication-of-all-tables-follows.py`.
