# A confirmed statement went missing

- **Found by** an outside test of clients, run by a model.
- **How it showed.** node-postgres got 26000 for the rest of its connection.
- **Cause.** ParseComplete was sent before any store had seen the text, and a later error deleted the statement.
- **Fix.** A store checks a named statement at Parse, and nothing deletes it.
- **Test.** `test/finds/clients/named-statement-confirmed-and-then-missing.py`, and "prepared types" in `TestSessionsKeepTheirOwnState`.
