# What `pg_dump` does not carry

Seeding and backups restore `pg_dump`'s text, and took the result to be the same schema. It is not, in three ways: some forms cannot name their operator's schema, an heir's
columns are reordered, and keys are made in the order of their names. The table of contents was also edited by patterns, which names could match.

Now a query in the dump's own snapshot says what each entry needs, by catalog and OID. Entries that need the same are restored by one run of `pg_restore`.

| For operators | Result |
| --- | --- |
| Every extension's schema on the path, throughout | It changes a view that was made without them. |
| Insert `SET search_path` at the comments in one script | A function's body can hold such a comment. |
| **The schemas of the comparisons that this entry depends on** | Chosen. A definition that uses both meanings can still come out otherwise, so seeding compares the dependencies afterwards, and fails if they differ. [So does a backup's script](bugs/backup-changes-a-definitions-meaning.md). |

| For an heir's columns | Result |
| --- | --- |
| Block the move | It would stop every group, for one table that does not move. |
| Renumber the columns in the catalog | Defaults and checks hold the numbers too. |
| Write `CREATE TABLE` and `INHERIT` as `pg_upgrade` does | It would repeat much of `pg_dump`. |
| **A first parent with the true order, dropped at once** | Chosen. The columns keep their inheritance counts, since the real parents remain. |

Seeding compares only facts with the first store, and no printed definitions. Those came from the first store's text a moment ago, and a false difference would stop every move.

`TestRandomSchemasAreSeededAndRestoredAsTheyWere` draws schemas from a list of features, splits them, restores a backup, and compares schema, privileges and rows with one PostgreSQL's.
