# `SET EXPRESSION` failed on a column of a key between stores

- **Found by:** An outside test of SQL across stores, run by a model.
- **Showed as:** On PostgreSQL 18 the statement got `23503` for a parent that exists.
- **Cause:** PostgreSQL makes the key anew, as for a change of type, and validated it against a placeholder.
- **Fix:** The router treats it as a change of type.
- **Test:** `test/finds/sql/set-expression-fails-on-key-between-stores.py`
- **Cost:** None.
