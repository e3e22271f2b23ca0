# EXECUTE changed its arguments

- **Found by** an outside test of clients, run by a model.
- **How it showed.** A time was stored 14 hours late, and a float lost digits.
- **Cause.** The arguments went through text in the session's output settings, with an explicit cast.
- **Fix.** A store's own `EXECUTE` converts them, and `cleave.exact_text` prints them.
- **Test.** `test/finds/clients/execute-changes-its-arguments.py`, and "EXECUTE" in `TestSessionsKeepTheirOwnState`.
- **Also.** Binary was rejected: some types have none, and an OID in it means another object in another store.
