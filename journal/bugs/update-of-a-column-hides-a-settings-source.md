# An update of a column hid a setting's source

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** After a function's `UPDATE ... SET timezone`, `pg_settings.source` was refused.
- **Cause:** A fix (e732c257) took `SET` at the start of a line for the command.
- **Fix:** It counts only as a statement's first token, and not in a comment or in a piece of dynamic SQL that continues an `UPDATE`.
- **Test:** `sql/update-of-a-column-hides-a-settings-source.py` and `TestAssignmentsAreCommandsAndCalls`.
- **Cost:** None.
