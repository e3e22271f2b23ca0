# A function could switch key triggers off

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A superuser's `DO` block with `DISABLE TRIGGER USER` committed an orphan.
- **Cause.** For a superuser, the triggers came back only after the client's statement.
- **Fix.** On a router's connection the event trigger switches them on at once, as for any other role.
- **Test.** `test/finds/sql/orphan-when-function-disables-user-triggers.py`.
- **Cost.** None.
