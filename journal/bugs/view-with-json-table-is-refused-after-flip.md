# A view with `JSON_TABLE` was refused once it spanned stores

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** `0A000`, although `check` had allowed the flip.
- **Cause:** Printed SQL is parsed again and compared. The comparison kept the place of a path's name, and the printer drops `LATERAL` ahead of `JSON_TABLE`, which means nothing there. PostgreSQL writes both into every such view.
- **Fix:** The comparison ignores both.
- **Test:** `TestSQLJSONPrints`, `test/finds/sql/view-with-json-table-is-refused-after-flip.py`
