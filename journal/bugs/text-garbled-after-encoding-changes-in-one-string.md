# Text was garbled after SET client_encoding in one string

- **Found by** an outside test of clients, run by a model.
- **How it showed.** 'René' was stored as 'RenÃ©'.
- **Cause.** A statement's new analysis kept the old note of whether its constants need converting.
- **Fix.** It takes the new note too.
- **Test.** `test/finds/clients/text-garbled-after-encoding-changes-in-one-string.py`.
