# An application's cast to an array changes spanning values

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** If you have your own cast from `varchar` to an array type, spanning code passes such arrays through it and writes other values, such as `NULL`. `check` passes it.
- **Cause:** `load.sql` marks the array's own name as `Recast`, and `quirksOf` looks up its items' name.
- **Fix:** An array's own name is looked up too, so such a type may not pass, and `check` names the code.
- **Test:** `test/finds/routines/applications-cast-to-an-array-changes-spanning-values.py`.
