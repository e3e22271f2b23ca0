# One large statement ended a router

- **Found by** an outside test of clients, run by a model.
- **How it showed.** An insert of 24 MB, under a cap of 1 GiB.
- **Cause.** The parser takes some 300 bytes a token, and ends the process without them.
- **Fix.** A string over 64 MiB or 2,000,000 tokens gets 54000, and long ones are parsed one at a time.
- **Test.** `test/finds/clients/router-dies-of-one-large-statement.py`.
- **Cost.** Larger strings, which worked with enough memory, are refused.
