# A cursor got false errors after a flip

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** 0A000 at `FETCH`, and 34000 at `WHERE CURRENT OF`.
- **Cause.** Neither knew that the table had moved since the cursor was opened.
- **Fix.** Both get 40001.
- **Test.** `test/finds/clients/cursor-gets-false-errors-after-flip.py`.
