# A flip starved while functions were created

- **Found by:** An outside test of this release's fixes, run by a model. No release had it.
- **How it showed:** While an unrelated function was replaced three times a second, a table with a generated `tsvector` did not flip in 30 s.
- **Cause:** `cleave.redefined` looked only at the command's tag. Any `CREATE FUNCTION` put in doubt, and [carried](generated-value-changed-after-function-replaced.md),
  each moving table that uses a text search configuration or a function that is not built in.
- **Fix:** A command on a function now touches a table only if the table calls that function, or calls one in SQL or a procedural language, which may call it.
  Procedures and triggers' functions touch none.
- **Test:** `test/finds/fixes/flip-starves-while-functions-are-created.py`, and `TestAFunctionCastsDoubtOnlyOnTablesThatMayCallIt`.
- **Later (N50):** A table that calls a function in SQL or PL/pgSQL was still compared after any other was made. `cleave.may_reach` now follows the names in the bodies, and takes in every function that an operator,
  a cast or anything else depends on. Only dynamic SQL or another language on the way, or a renaming, still counts for all.
- **What is left:** `test/finds/moves/flip-starves-beside-dynamic-sql.py` has an index that runs dynamic SQL, and is expected to fail. With that function in a check, the flip went through.
