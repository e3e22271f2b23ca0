# Flip breaks function with variable current time

- **Found by:** An outside test of SQL, run by a model.
- **How it showed:** After a flip every insert got `42601`, because its trigger declared a variable `current_time`. So did a column `execute` after `THEN`, and `CURRENT_TIMESTAMP(3)` lost its precision (`42804`).
- **Cause:** `cleave.shared` rewrote by patterns, and nothing checked what came out.
- **Fix:** It leaves the places where PL/pgSQL reads a name, and casts to the precision. PostgreSQL's own validator then parses the result, and the move or the DDL is refused if that has broken it. The upgrade rewrites each function anew.
- **What failed:** Rewriting in Go with the real parser was read and not coded. A store must also do it alone, for DDL in a function and for dynamic SQL, and the PL/pgSQL parser gives no positions.
- **Test:** `sql/flip-breaks-function-with-variable-current-time.py`, and `sql/keywords-in-every-place-keep-their-meaning.py` for its kind.
- **Cost:** One more definition and parse of each such function. The validator cannot check a function whose types do not exist yet.
