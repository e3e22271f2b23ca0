# Bulk inserts filled a backend

- **Found by** an outside test of clients, run by a model.
- **How it showed.** 200 unnamed inserts left 281 MB.
- **Cause.** A connection kept 512 statements of any size.
- **Fix.** Unnamed ones are not kept, and the rest may have 1 MiB of text in all.
- **Test.** `test/finds/clients/bulk-inserts-fill-the-stores-memory.py`.
