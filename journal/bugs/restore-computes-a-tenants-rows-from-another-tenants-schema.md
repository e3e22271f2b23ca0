# A restore computed one tenant's rows from another's schema

- **Found by** an outside test of backups, run by a model.
- **How it showed.** A generated column changed, with no error.
- **Cause.** All functions ran under one path of every schema.
- **Fix.** [Each is lent its own](../backup.md#the-order-and-the-path), and none if a name could mean two things.
- **Test.** `test/finds/backup/restore-computes-a-tenants-rows-from-another-tenants-schema.py`.
- **Cost.** Such a database gets a warning, and its restore stops, as `pg_dump`'s does.
