# DDL after RESET ALL reached one store

- **Found by** an outside test of access, run by a model.
- **How it showed.** `DO $$ BEGIN RESET ALL; REVOKE ...; END $$` succeeded, and the role went on reading the moved table.
- **Cause.** A store knew a router's connection by the setting `cleave.catalog`, which `RESET ALL` empties.
- **Fix.** Where that setting is empty, `cleave.serves_router` looks for the advisory lock by which a connection names its router.
- **Test.** `test/finds/access/revoke-after-reset-all-reaches-one-store.py`, which fails at 4c74281.
- **Cost.** None.
