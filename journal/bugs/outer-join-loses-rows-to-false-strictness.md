# An outer join lost its unmatched rows

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A count of 800 came out as 0.
- **Cause.** A strict variadic function, and `= NULL` under `transform_null_equals`, were taken to reject NULLs. So was any operator with a usual name, and any cast.
- **Fix.** The catalog tells which functions are variadic. An operator or cast rejects NULLs only if every function of that name is strict, and no comparison with a NULL constant does.
- **Test.** `test/finds/sql/outer-join-loses-rows-to-false-strictness.py`; cases of `TestChosenStatements`.
- **Cost.** A schema with an `=` that is not strict gets no narrowing by keys.
