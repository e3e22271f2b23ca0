# A member of pg_write_all_data can set cleave's sequences (open)

- **Found by** the fix of [the same hole in tables](all-data-roles-reach-cleaves-tables.md).
- **How it shows.** `setval` in dynamic SQL, or on a direct connection, changes an epoch.
- **Cause.** That role may update every sequence outside the system's own schemas, and a sequence has no row security. The fence needs sequences, since it must read outside MVCC.
- **What failed.** A sequence in `pg_toast` does refuse that role; this was tried on PostgreSQL 15. But only a superuser with `allow_system_table_mods` can make one there, which an adopted database need not have, none can be moved there, and `pg_dump`, and so `pg_upgrade`, leaves it out.
  A check after the statement comes too late, since no rollback undoes `setval`. Refusing that role all dynamic SQL would break ordinary use, and miss direct clients.
- **Test.** `test/finds/access/all-data-writer-sets-cleaves-sequences.py`, which is expected to fail.
