# A record's field lost a variable's scale

- **Found by:** a tester, by comparison with one PostgreSQL.
- **Showed as:** A trigger that spans stores selected `NEW.total`, a `numeric(8,2)`, into a record and divided that field. It stored 3.3333333333333333 for 3.33.
- **Cause:** A variable passes with the type that `pg_typeof` gives, which has no modifier.
- **Fix:** PostgreSQL describes the call again with each variable as it was declared. A record's field has no declaration, so it goes by the columns of the calls that have filled that record. If no table has filled it, and the code assigns to a field, that is refused, which `check` names. The first fix refused every such field, even an integer, and missed a `UNION` and a function in `FROM`; a second tester showed both. If the planner folds an expression to a null, PostgreSQL itself drops the modifier, for some of its plans; we keep it.
- **Cost:** One more description for such a call, only in code that assigns to a record's field or returns the rows.
- **Test:** `routines/record-loses-a-variables-scale.py`, `record-loses-a-scale-through-a-union.py` and `record-with-an-integer-field-is-refused.py`
