# Type OIDs stayed wrong after a migration

- **Found by** two later outside tests, run by models.
- **How it showed.** A parameter of a replaced enum got XX000 until the next DDL.
- **Cause.** The map was read while the other store's half was prepared, and its names matched.
- **Fix.** A map that is read beside prepared DDL is read again after 25 ms.
- **Test.** `test/finds/clients/type-oids-stay-wrong-after-router-lost-in-migration.py`.
- **Also.** `test/finds/drivers/type-map-stays-stale-after-enum-is-replaced.py` shows the same bug.
