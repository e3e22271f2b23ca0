# A cursor's function read the old owner

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** Fetches after a flip missed acknowledged writes.
- **Cause.** A fetch checked no owner.
- **Fix.** A cursor or portal that calls functions gets 40001 once a table that it reads has left its store.
- **Test.** `test/finds/clients/cursor-reads-old-owner-after-flip.py`.
