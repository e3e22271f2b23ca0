# currval of a parameter got 42P18

- **Found by:** A new test of hot rows.
- **How it showed:** `SELECT currval($1)`, with no declared type, failed with "could not determine data type of parameter $1".
- **Cause:** The router put the value in place of the call, which was the parameter's only use.
- **Fix:** The argument stays in the statement.
- **Test:** `test/finds/hot/currval-leaves-an-order-deferred.py`.
