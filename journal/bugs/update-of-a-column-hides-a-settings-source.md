# Update of a column hides a settings source

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** After a function's `UPDATE ... SET timezone`, `pg_settings.source` is refused.
- **Cause:** A fix caused it (e732c257), whose wrong answer was worse. It takes that column for the setting.
- **Fix:** **Still open,** and not tried.
- **Test:** `sql/update-of-a-column-hides-a-settings-source.py` is expected to fail.
- **Cost:** None.
