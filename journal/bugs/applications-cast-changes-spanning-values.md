# An application's cast changed spanning values

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** With a cast of its own from `varchar` to `boolean`, true was stored as false.
- **Cause:** A copy reads its values by a cast from `varchar`.
- **Fix:** The catalog lists such types, and none of their values may pass. `check` names the code.
- **Cost:** Such a schema cannot have spanning code that passes the type.
- **Test:** `test/finds/routines/applications-cast-changes-spanning-values.py`.
