# JDBC's OUT parameter shifted a call's arguments

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** `{? = call f(?)}` stored its arguments moved along by one.
- **Cause:** PostgreSQL drops a parameter of type `void`, and the router kept it.
- **Fix:** The router drops it too.
- **Test:** `test/finds/routines/call-with-jdbcs-out-parameter-shifts-its-arguments.py`.
