# A statement that waited for a migration kept its plan

- **Found by:** A reading of the router, by a model, and the trial of that lead.
- **How it showed:** A write waited for `CREATE TRIGGER`, and the setting, advisory lock or temporary table that the trigger made stayed on the pooled connection: lost to its session,
  and found by others. A read waited for `CREATE OR REPLACE VIEW`, and missed half of a commit in the view's new table.
- **Cause:** The plan says which safeguards a statement needs, and PostgreSQL reads the definitions only once it has the locks.
- **Fix:** [The store says](../overtaken-statements.md), in the statement's own pipeline, that its schema is later than the plan's.
- **Earlier fixes, which stay:** A pooled connection's settings are made afresh at its first use under a new catalog. DDL passes a new barrier in each store as it commits.
- **Test:** `test/finds/core/statement-that-waits-for-a-migration-keeps-its-plan.py` and `new-triggers-setting-is-lost-by-the-write-that-waited.py`.
- **Cost:** See that entry.
