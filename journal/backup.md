# One backup of all stores

## The problem

Every store has the whole schema, and `COPY table TO` does not go through the planner, so no seal stops it. `pg_dump` of
the first store therefore keeps succeeding after a move, with empty tables and sequences at their last value. The nightly
job that was right before the split is silently wrong after it.

## Options

| Option | Verdict |
| --- | --- |
| A dump or base backup of each store | Each shows another moment. With the cut taken out of `cleave backup`, so that the snapshots were merely taken in parallel, the test's restored ledger was off by two transactions (27,945 against 27,939). |
| `pg_dump` through a router | The rows are on one cut, since it uses `REPEATABLE READ`. But the schema is the first store's, with cleave's triggers on it, which call functions that the dump must leave out. Only `--data-only` restores as it stands, and it has no roles. |
| Restore points in each store's WAL, under a cut | It would give point-in-time recovery, but needs WAL archives, also of external stores, and an owner for each group at that point. [Built later](recovery.md). |
| A snapshot of each store on one cut, written as one script | Chosen. It reuses the cut and the seed's filtered `pg_dump`, and restores without cleave, so it is also a way out. |

## What it took

- **Who owns a table is read in the snapshots**, not asked beforehand. In mid-flip two stores have the rows, and the later
  epoch counts.
- **Sequences have no snapshot**, and a flip uses up the old store's. They are read first, and then the store must still
  hold the group at the same epoch. Otherwise the backup fails, where it would have restored a sequence with no values left.
- **Rows are copied on the connection that took the locks.** A `pg_dump --snapshot` for each store would ask for them again,
  and could queue behind a statement that waits for the backup.
- **It holds the lock that keeps DDL out.** A waiting `ALTER TABLE` would otherwise stop all traffic on its table until
  the backup ends.

The sample shop after a sale, 255,311 rows in four stores, took 1.2 s on a shared machine. The shop's checker found every
acknowledged write in the restored database.

## The order and the path

The script once ran section by section, and loaded rows with every schema on its `search_path`, so that functions with bare names would work. That changed meanings. It now keeps `pg_dump`'s order and empty path.

| For a function with bare names | Verdict |
| --- | --- |
| Fail, as `pg_dump`'s script does | Ordinary databases that restored would no longer. |
| A path for the session, table by table | Definitions are parsed under it too. |
| Compare the generated values with the source's | `COPY` cannot read them without planning, which runs the table's code as cleave. |
| Add each schema in which a name occurs | Anyone could get a schema added, with a table named after a word in the function. |
| **Lend the function the database's path and its own schema, unless one of its names is in two schemas** | Chosen. It goes by the words of its source, and of the functions that those name. A computed name is not seen. |
