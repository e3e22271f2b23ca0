# A migration took a moved table out of a feed of all tables

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** no events after `DETACH PARTITION`, `SET SCHEMA` or a new heir.
- **Cause:** the carried publication knew only the group's schemas, and such a table has no group until after its DDL.
- **Fix:** it takes all the original's schemas, and goes by the group that the table will have.
- **Test:** `test/finds/clients/migration-takes-table-out-of-all-tables-feed.py`.
