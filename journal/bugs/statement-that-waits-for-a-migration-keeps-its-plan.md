# A statement that waited for a migration kept its plan (open for its own session's state)

- **Found by:** A reading of the router, by a model, and the trial of that lead.
- **How it showed:** A write waited for `CREATE TRIGGER`, and the setting that the trigger made stayed on the pooled connection, for other sessions. A read waited for
  `CREATE OR REPLACE VIEW`, and missed half of a commit in the view's new table.
- **Cause:** The plan says which safeguards a statement needs, and PostgreSQL reads the definitions only once it has the locks.
- **Fix:** A pooled connection's settings are made afresh at its first use under a new catalog. DDL passes a new barrier in each store as it commits, which covers what a waiting reader's client has seen.
- **The gate:** The lead named it too. Only the DDL's decider can miss it, since its other stores are marked first, and a cut stands if one store alone has such commits.
- **What is left:** The statement's own session loses the setting, and a session lock or temporary table that such code makes is not noticed either. Another session can see the setting until its router hears of the DDL.
  A read that begins between the DDL's barrier and its commit has neither that barrier nor its own.
- **What failed:** The reset does not give the session its setting. That needs the router to know of the DDL when the statement ends, and only asking the store after every statement would tell it in time.
- **Test:** `test/finds/core/statement-that-waits-for-a-migration-keeps-its-plan.py`. `new-triggers-setting-is-lost-by-the-write-that-waited.py` is expected to fail.
- **Cost:** One round trip for each pooled connection after each schema change.
