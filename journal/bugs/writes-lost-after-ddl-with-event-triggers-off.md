# Writes lost after ddl with event triggers off

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Every later write to the new column and partition was gone after the flip, and `verify` said equal.
- **Cause:** From PostgreSQL 17 that setting silences every event trigger, the capture's too.
- **Fix:** Once the database is in several stores, a router's DDL is refused while the setting is off. For any other way round, `verify` and each flip
  require that the capture has every table of the group, with the columns that the catalog shows.
- **Test:** `test/finds/tools/writes-lost-after-ddl-with-event-triggers-off.py`.
- **Cost:** None.
