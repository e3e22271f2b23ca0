# Which tables dynamic SQL uses

`cleave check` judged a statement by the tables that its text names. A trigger that reached another table by `EXECUTE` passed, and failed every insert after the flip.

| Option | Verdict |
| --- | --- |
| Block every group that has dynamic SQL | Audit triggers and partition routers have it, and nearly all are safe. |
| Take its strings for names | Misses `TG_TABLE_NAME || '_log'` and names from rows, and takes a message's word for a table. |
| The locks that it has taken | They add up over a transaction, so a table that an earlier statement used is hidden. |
| **The store's counts, before and after** | Chosen. They are exact for one statement, and survive a caught error. |

The counts include what PostgreSQL does for foreign keys, which routers keep between stores. So a parent that is only read, or a child that a key's action
reaches, is left out, unless the statement has newly taken the `ACCESS SHARE` lock of a plain query on it. A key's check takes `ROW SHARE`. What DDL has locked is left out too.
The lock alone missed a parent that the transaction had already read. So a parent also counts if it has had more scans than one for each key and row written, unless it is partitioned.

Each count walks `pg_class` and `pg_locks`, so it is not taken on every run. A router observes a statement's first eight runs in each 30 s, and then one whenever its runs have doubled:
20 of 50,000. A statement with no dynamic SQL pays nothing, and none pays a round trip but `COPY`.

One run through a trigger blocks the flip. Any other statement must have been seen five times, since migrations fill tables from `DO` blocks once.

Not seen: a second read of a partitioned parent, or one that hides among checks that PostgreSQL skipped; a branch that the sample misses, a procedure that commits, and a deferred trigger that fires at a `COMMIT`.
