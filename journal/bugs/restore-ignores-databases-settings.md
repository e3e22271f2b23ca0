# A restore ignored the database's settings

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** A backup did not restore if a check cast a time to a date outside UTC, or an index called a function by a bare name. Generated values could silently differ.
- **Cause.** The script gives the database its settings, but only later sessions get those. Each of `pg_restore`'s parts also empties the `search_path`.
- **Fix.** Before the rows, the script sets the time zone, the formats, the text search configuration and the database's custom settings for its own session. Indexes and keys are made under the same path as the rows.
- **Test.** `test/finds/tools/restore-ignores-databases-settings.py`.
- **Cost.** None.
