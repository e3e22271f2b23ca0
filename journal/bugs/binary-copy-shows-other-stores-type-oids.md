# Binary COPY had another store's OIDs

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** psycopg decoded enums as bytes.
- **Cause.** Its reply has no description, so nothing was translated.
- **Fix.** A query with the same columns is described in the same pipeline.
- **Test.** `test/finds/clients/binary-copy-shows-other-stores-type-oids.py`.
