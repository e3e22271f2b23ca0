# A function across stores needs its types' schemas

- **Found by:** Calling a definer's function whose result has a type of a private schema.
- **Showed as:** `42501`, where PostgreSQL answers.
- **Cause:** The router casts the arguments and the result by their types' names, with the caller's rights.
- **Fix:** It is refused with `0A000` before it runs, and `check` names the role. [Serving it](../routines.md#closing-the-kind) needs a copy that is a function.
- **Test:** `test/finds/sql/spanning-function-needs-its-types-schema.py`
