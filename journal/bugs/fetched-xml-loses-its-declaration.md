# A value changed on its way to another store

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** `INSERT ... SELECT` stored an `xml` without its declaration, and a `tsquery` grouped otherwise. By reading, the same went for a `NULL` in an array under `array_nulls = off`, an enum with a cast to or from `text`, and the arguments of `EXECUTE`.
- **Cause.** Values travelled as their type's output, and were read back by a cast under the session's settings.
- **Fix.** `cleave.exact_text` prints as a move does, and `cleave.exact_value` reads by the input function under fixed settings. A value of a type that no text fits is read back where it is fetched, and refused if it has changed.
- **Test.** `test/finds/sql/fetched-xml-loses-its-declaration.py`. `TestValuesOfEveryType` in `test/differential` has each built-in type that can move. It found that a fetched `name` lost its collation.
- **Cost.** A function call at each end for each enum, array, row and extension's value.
  An outside test, run by a model, measured ten times the time for a correlated subquery on an enum. So an enum is cast if the application has no casts. The other types still pay.
