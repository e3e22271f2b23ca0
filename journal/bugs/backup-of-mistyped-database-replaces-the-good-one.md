# A backup of a mistyped database replaced the good one

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** It exited 0 with no table.
- **Cause.** Every command installed cleave's schema where it was missing.
- **Fix.** `backup` and `status` install nothing, and refuse such a database.
- **Test.** `test/finds/tools/backup-of-mistyped-database-replaces-the-good-one.py`, which fails at 4c74281.
- **Cost.** None.
