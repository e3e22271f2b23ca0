# A result named the wrong column

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** JDBC's `updateRow` overwrote the email with the phone.
- **Cause.** The table's OID was translated, and the column's number was not.
- **Fix.** Both are, by name. A column that the map lacks names no table.
- **Test.** `test/finds/clients/result-names-wrong-column-after-dropped-column.py`.
