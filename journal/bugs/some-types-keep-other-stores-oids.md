# Some types kept another store's OIDs

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** XX000 for a parameter, and an hstore as a string.
- **Cause.** The map left out `pg_catalog`, and could not see an open transaction's types.
- **Fix.** It has the first. A transaction that has changed the schema reads a map of its own.
- **Test.** `test/finds/drivers/some-types-keep-other-stores-oids.py`.
- **Cost.** Two catalog queries when such a transaction next uses a moved table.
