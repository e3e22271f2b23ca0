# No login when functions are private by default

- **Found by** a later outside test of the operator's tools, run by a model.
- **How it showed.** No ordinary role could log in.
- **Cause.** cleave's functions took the database's default privileges.
- **Fix.** Schema `cleave` has default privileges of its own.
- **Test.** `test/finds/tools/no-login-when-functions-are-private-by-default.py`.
