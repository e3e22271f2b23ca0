# A join changed a parameter of an extension's type

- **Found by:** A review, and then reproduced.
- **Showed as:** `UPDATE ... FROM issues WHERE code = $1::issn` changed the row of another issue. So did a join in a `READ COMMITTED` transaction read it.
- **Cause:** A fetch that opens a cursor, or runs as a view's owner, gets its parameters as printed text. An `issn` prints without its issue's number, and a `seg` with fewer digits. Only columns were read back.
- **Fix:** Such parameters are read back too, and so are the values by which a write tells whether a row has changed. One that would differ gets `0A000`.
- **Cost:** A look at the catalog for each parameter that is not of a common built-in type.
- **Test:** `test/finds/sql/join-changes-a-parameter-of-an-extensions-type.py`
