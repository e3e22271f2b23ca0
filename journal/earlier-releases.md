# Earlier releases

These are the notes of the releases before the one in [the changelog](../CHANGELOG.md). To upgrade from 0.2.0 or 0.1.0, follow their steps too.

## 0.3.0 (commit ba62834)

It reads version 1 of the cluster file, and upgrades stores from formats 1-4 to format 5, in mid-move too. It mends bugs, some of which lost or changed data,
and adds no features. `journal/bugs` has each.

### To upgrade

From 0.1.0, follow the steps under 0.2.0 as well.

1. Take a `cleave backup` with the old version, and see that it restores.
2. Find any use of what is now refused, in the table below, and change it.
3. With every store up, restart all routers, coordinators and movers [together](../docs/deploy.md#upgrade). Then roll the nodes and control members.
4. Wait a minute and run `cleave status --check`. Each move is verified again, and each store's schema is compared with the first's. If a flipped group's
   copies differ, look at the named rows before you repair them: the old copy may be the right one.
5. Look for [earlier damage](#damage-that-earlier-releases-could-do).

| Now refused or changed | Do this |
| --- | --- |
| `inet_client_addr()` or `inet_client_port()`, which gave the router's, in a procedure that commits, or in any stored code while cleave's user is no superuser | Make it one, or read a custom setting. |
| `SET DEFAULT` from a moved partitioned table's sequence, on an empty table of another group | Attach the table first. |
| On loopback, the dashboard and `/debug/pprof/` ask other users than root and cleave's for the password | Give it. Prometheus should change to the new one that opens only `/metrics`. |
| A procedure that commits, or a cursor `WITH HOLD`, that sets `synchronous_commit` | Remove the `SET`. |
| A writing transaction with a new cursor `WITH HOLD` in one store, and `NOTIFY`, a temporary table or another such cursor in a second | Use two transactions. |
| In a statement that spans stores: a temporary view of permanent tables, `set_config` outside the select list, and [a few more](../docs/sql.md#what-is-refused) | Follow the error's hint. |
| A cascade between stores to a table with `FORCE ROW LEVEL SECURITY`, whose trigger could tell that it does not run as the owner | Make the trigger's function `SECURITY DEFINER`. |
| Once split: DDL with `event_triggers = off`, `ALTER ROLE` of cleave's own user, and `EXPLAIN ANALYZE CREATE TABLE AS` in a function | Leave event triggers on. Alter that user on a direct connection. |
| Moving a column of type `seg`, or with `xml` or `tsquery` inside another type; inheritance or a new default across two moved groups | Keep those tables in the first store, or in one group. |
| A query string of over 64 MiB or 2,000,000 tokens | Send it in parts. |
| `CONNECTION LIMIT` counts sessions | Raise a limit that was sized for pooled connections. |
| `CREATE DATABASE` and other DDL on other databases runs on the first store's server alone | Drop earlier copies with `cleave psql STORE`. |
| A checkout that reads or makes a savepoint after its update of a hot row, or fires a trigger other than `NEW.column := now()`, is no longer batched | Read before the update. `cleave check` says [how each is served](../docs/check.md#hot-statements). |
| DDL and `backup` need every seeded store in the cluster file | Run `cleave reconcile` after you take one out. |
| `status --check` also fails for copies or schemas that differ, and for stray DDL while a flip is reversible | Use `--check-members` in a rolling restart. |
| `flip` and `reverse` give up on a group that is never without a slow writer, where they rolled those back | Add `--evict`. |
| A flip [may disconnect](../docs/moving.md#connections-that-bypass-the-routers) any open transaction that bypasses the routers, which could draw an id twice | Use a router. |
| `switchover` of a store with unlogged tables, which it emptied | Stop the primary instead, make them logged, or add `--discard-unlogged`. |
| Moving a table that is named in a function which routers cannot parse. Its calls failed after the flip. | Rewrite the function, or leave the table out. |
| `setval` on a direct connection to a store that does not own the sequence | Use a router. |
| A statement or stored code that looks rows up by `pg_backend_pid()` pins its session's connection, and is refused outside the first store | Allow for it in `max_connections`, or key the rows by a custom setting. |
| Code outside the first store that may look for one of the session's temporary tables, which it took for missing | Pass the values in a custom setting. |
| A router that reaches no store's server for 1.5 s fails its clients' work, where it waited 10 s or more | Retry, through another router. |
| While cleave's user is no superuser: code that calls `currval` or `lastval` under `WHEN OTHERS`, once its session has drawn that value in an earlier transaction | Make it one, or use `RETURNING`. |
| A flip waits for a procedure that commits even if that only reads the group | Flip when none runs. |
| A function in C that reads an extension's table outside the first store, as `standardize_address` reads `us_lex`. It got the stock rows. | Name copies that are in the group. |
| Outside the first store: `xmin` or `xmax` beside the transaction's id, which it never matched | Keep the id in a column. |
| `pg_upgrade` while a group is moving, or is in another store than the first | See [external stores](../docs/external.md#a-new-major-version). |
| A move to a store in which cleave's user has the name of an ordinary role | Rename one of them. |
| Under `READ COMMITTED`, a write that reads another store and runs a default, check, rule or view that reads a table | Use `REPEATABLE READ`. |
| A function in another language that uses its global variables, or an [unknown volatile one in C](../docs/sessions.md#pooling), pins its session's connection | Allow for it in `max_connections`. |
| The SQL that removes cleave | Use [the new one](../docs/runbook.md#remove-cleave). |

### Damage that earlier releases could do

| Where | What could happen | How to check |
| --- | --- | --- |
| Backups | A script lacked keys, triggers or a table's rows, or did not restore. | Take a new one, and restore it. |
| A move with DDL in it | The new owner had an empty table, a unique index without rows, or wrong rows in a table with no key. A table of a group that was divided after an `abort` was left behind. A move back to the first store emptied a new table that had just taken a member's name. | Run amcheck's `bt_index_check(index, true)` in the owner, and compare with a backup from before the move. |
| Any move | `xml`, `tsquery`, infinite intervals and generated values changed. Definitions compared `citext` as `text`. An heir's columns changed order. | `cleave status` names the definitions. Replace each through a router, and run `cleave reconcile`. |
| A move outside UTC, or in an EUC encoding | An `IMMUTABLE` function that reads the time zone gave other index entries and generated values. A character with two codes was changed, and a row with one in its key was lost. | Run `bt_index_check(index, true)` with your applications' settings. Compare with a backup from before the move. |
| Unlogged tables | A `switchover` or a rolling restart emptied them, and reset unlogged sequences. | Compare them with their source, and fill them again. |
| Sequences | A flip, reversal or failover undid a `setval` or `RESTART`, or gave an id twice. | Compare each sequence with its column's highest value. |
| Foreign keys between stores | Orphans were committed, and a cascade removed a child that a lock should have held off. | Join each child to its parent with `NOT EXISTS`. |
| Commits | Half of a transaction was kept, after a cancel, a failover or a write through a temporary view. A failed procedure was reported as committed. | Check your own invariants between stores. |
| Statements that span stores | A `DELETE` or `UPDATE` hit other rows, with tables of one name in two schemas, a `LIMIT` over a sorted view, a subquery over an outer join with an alias, or a wait for a lock. An insert stored a default from a later moment than its rows. | Compare with your logs. |
| Hot tables | A stale value overwrote a confirmed one, and some triggers did not fire or stored other values. | Check cached totals and ledgers of the tables in `cleave_hot_deferred_total`. |
| Defaults | In a hot table's order, or in a default that reads the time, a date, time, interval or float was misread if the database had other formats than ISO, `postgres` and full digits. | Compare the rows with their defaults. |
| Functions that assign to a field of a row variable, are in another language, or are called by dynamic SQL | Their custom settings were lost or reached another session, their advisory locks excluded nobody, and their `now()` was their own store's. | Check the rows that such a setting fills, such as a tenant, and the rules that such a lock guards. |
| A procedure that commits | It read a table's old copy, if the table was grouped, moved and flipped while it ran. | Check what such a run stored. |
| Prepared statements | Values were misread after `ALTER COLUMN TYPE`, or under some `DateStyle`s and encodings. JDBC's `updateRow` wrote another column. | Check the columns whose type changed while applications ran. |
| Rows that are keyed by `pg_backend_pid()` | Sessions shared that id, so a policy or query that goes by it showed one session another's rows, or wrote under its name. | Empty such tables, and review what was read and written under them. |
| Privileges | A `REVOKE` or a function's DDL reached only one store. | Coordinators mend memberships. `cleave reconcile` lists the rest. |
| The first store's defaults | A function's `CREATE TABLE` left `cleave.now()` in one, so that backups do not restore. | `SELECT adrelid::regclass FROM pg_attrdef WHERE pg_get_expr(adbin, adrelid) LIKE '%cleave.%'` through a router. The upgrade mends those, so take a new backup. |
| A store in which cleave's user had the name of an ordinary role | That role was a superuser there, so its views skipped row security. | Compare the users in the cluster file with `pg_roles`. |
| A store that has run over 2^31 transactions | DDL undid `DISABLE TRIGGER ALL`, so that a reload cascaded, or put an old empty table in a moved group. | Check the children of reloaded tables, and each group's tables in `cleave status`. |
| A database that cleave was removed from | Foreign keys stayed switched off. | `SELECT tgrelid::regclass FROM pg_trigger WHERE tgisinternal AND tgenabled = 'D'` |

### Other changes

- The first store's `pg_hba.conf`, login triggers and revoked default roles are honoured. A cancel works through any router.
- A lone write at a failover succeeds or gets `40001`, where it got `08007`. It takes one more round trip, and unnamed statements are planned each time.
- A flip first verifies the tables that have had DDL, and gives up with the reason where it waited without end.
- A move no longer locks a partitioned table that another group refers to. DDL no longer needs a store that was never seeded.
- `ADD COLUMN` gives `40001` to the open orders that have deferred an insert into its table.
- The last 16 units of a hot product are sold one at a time, so that open orders keep their stock.
- A backup has the first store's encoding. `backup` and `status` refuse a database that cleave has never used.
- Nodes heal from more faults: a lost log, a bad sector, a tablespace, a transaction with many savepoints. The other processes find a grown store's nodes by themselves.

## 0.2.0 (commit 4c74281)

It reads version 1 of the cluster file, and upgrades stores from format 1 to format 2, in mid-move too.

### To upgrade

1. Take a `cleave backup` with the old version. It is the only way back.
2. If the code of a moved table uses [numbers that differ between stores](../docs/copying.md#what-would-change-its-meaning), such as `TG_RELID`, make it
   use names. Those are now refused outside the first store. A client that bypasses the routers can no longer use `txid_current()` there.
3. If another store has its own `TimeZone` or [other setting that decides an answer](../docs/copying.md#settings), expect the first store's to replace it.
4. Restart all routers, coordinators and movers [together](../docs/deploy.md#upgrade), since old and new ones do not work side by side. Then roll the nodes
   and control members.
5. Declare each existing group again, so that new tables join it by its patterns.
6. If you have changed `spatial_ref_sys` and moved a group, run `DELETE FROM spatial_ref_sys WHERE false` through a router. That copies it to every store.

| A script that uses | Should use |
| --- | --- |
| `status --check` in a rolling restart | `status --check-members`; `--check` now also fails on errors that cleave causes |
| The whole text of `check` | `check --all` or `check --json` |
| `flip`, with logical replication of the group or a statement that would fetch too much | `flip --force`, once you have [dealt with that](../docs/feeds.md) |
| `cleave_hot_batches_redone_total` | A sum over its new label, `sqlstate` |
| The sample shop's earlier schema | `--plain`. Note that `shop bench --config` now drops any shop that it finds. |

### Applications

- A pipeline of plain writes takes [one round trip to each store](../docs/sessions.md#pipelines). One that fails can leave longer gaps in sequences.
- [Hot rows](../docs/hot-rows.md) have one queue each, for batches and for clients that lock them. Checkouts with touch triggers, domains and
  idempotency keys are batched too. A deferred insert's duplicate key, failed check or missing privilege comes at its statement, and no longer at `COMMIT`.
  In a sale, checkouts that lock a row faster than it can serve them [get `40001`](../docs/hot-rows.md#overload) after 2 s.
- Checkouts are batched beside a first store with [stock settings](../docs/external.md#stock-settings) too.
- A statement that spans stores fetches about the rows that PostgreSQL reads, also for outer joins, paging and `EXISTS`. Lists of plain values may have any length,
  and domains no longer fail a join, short of [two rare cases](../docs/sql.md#in-a-statement-that-spans-stores).
- Functions may run DDL after a split. Event triggers, functions in `pg_temp`, PostGIS, ICU databases and encodings such as LATIN1 work.
- Every store gives the first store's settings and transaction ids. One session's settings and state no longer reach another through a pooled connection.
- A function that read another store's empty table or sequence is now refused, and no handler can catch that. On a direct connection, its SQLSTATE
  under one is `P0004`.
- DDL waits for every router, also before a split. After a split it takes a fraction of the time that it did.
- Notifications from different stores arrive in the order of their commits. A checkout that calls `clock_timestamp()` in or after its update of a
  hot row is no longer batched; use `now()`.

### Teams

- Setting up, finishing and aborting a move hold no writer, but for those of a partitioned table that another group refers to. A flip of a group that is never without a slow writer
  [fails those writers](../docs/moving.md#flip) with `40001`.
- A move that cannot succeed says why and ends, and so does an `abort` behind an open transaction.
- `finish` frees the old copy's disk at once, and no longer empties logical subscribers' tables.
- A new table that matches a group's pattern, or that its role creates, is [born in that group's store](../docs/moving.md#new-tables). A group can gain and
  lose tables in any store, and stays in service while the first store is down.
- `check` and the dashboard say how each [hot statement](../docs/check.md#hot-statements) is served, the rate that this allows, and what to change.
- `check` prints one screen. `suggest` keeps together the tables that are always written together. A mistake in a groups file gets its line.

### Operators

- `status`, the dashboard and the example alerts report the errors that cleave causes, and queues at hot rows.
- Routers log in to the standbys during a failover, and an idle router holds no lease.
- Unlogged tables survive a clean restart that changes no primary, and seeding a store runs none of the application's code.

### Developers

- `make bench` ends with the rate that the sale keeps through a whole split. The sample shop has a domain, touch triggers, an idempotency key
  and one more foreign key.
- `cleave dev layout` and `cleave dev join` run a trial cluster on several machines.

## 0.1.0 (commit 9a54f80)

The first version, for PostgreSQL 15-18 on Linux. It reads version 1 of the cluster file and format 1 of a store.

- **Applications** connect to routers over the PostgreSQL protocol. Transactions, joins and foreign keys hold across stores.
  Updates of hot counter rows are batched.
- **Teams** declare groups of tables, and check, move, verify, flip, reverse and finish them under live traffic,
  as their own PostgreSQL roles.
- **Operators** get stores with quorum commit and failover, a dashboard, Prometheus metrics with example alerts, an audit
  log, one backup of all stores, a systemd unit, and packages from `make dist`. `cleave init` adopts an existing database, with
  no superuser until the first move.
- **Developers** get a whole cluster on one machine from `cleave dev up`, and a sample shop that checks the promises.
