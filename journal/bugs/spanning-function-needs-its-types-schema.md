# A function across stores needs its types' schemas

- **Found by:** Calling a definer's function whose result has a type of a private schema.
- **Showed as:** `42501`, where PostgreSQL answers.
- **Cause:** The router casts the arguments and the result by their types' names, with the caller's rights.
- **Fix:** Open. Parameters could be given those types by OID, which differs by store.
- **Test:** `test/finds/sql/spanning-function-needs-its-types-schema.py`
