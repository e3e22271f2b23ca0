# A table could not be set unlogged after its feed was carried

- **Found by:** An outside test, run by a model.
- **How it showed:** `55000`, although its publication was of all tables or of a schema.
- **Cause:** That had become a list, and PostgreSQL refuses this for a listed table.
- **Fix:** An event trigger first takes the table off the list. It finds the name in the command's text, so one with Unicode escapes still gets the error.
- **Test:** `clients/carried-table-cannot-be-set-unlogged.py`.
