# A report had other settings in a store that it reached late

- **Found by:** An outside test of d156896f.
- **Showed as:** A custom setting read `''` or `NULL` wrongly, and `RESET` gave the role's default in place of a start-up option.
- **Cause:** The connection that had imported the snapshot ahead was chosen for the session's settings of that time, and was adopted without the pool's test.
- **Fix:** The pool and the adoption ask the same function, `Conn.Fits`, and missing custom settings are defined before the first statement.
- **Cost:** If the connection no longer fits, the transaction gets `40001`. The router has then learnt the setting, so the next try gets one that does.
- **Test:** `test/finds/core/late-import-gives-a-report-other-settings.py`
