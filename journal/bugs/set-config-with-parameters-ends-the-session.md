# Set config with parameters ends the session

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** Undoing a function's setting by `set_config($1, $2, $3)` ends the session with `57P02`.
- **Cause:** A fix caused it (e732c257), whose lost setting was worse. It looks for assignments in a statement's text, and cannot read parameters.
- **Fix:** **Still open,** and not tried.
- **Test:** `sql/set-config-with-parameters-ends-the-session.py` is expected to fail.
- **Cost:** None.
