# Earlier releases

These are the notes of the releases before the one in [the changelog](../CHANGELOG.md). To upgrade from an older one, follow their steps too.

## 0.5.0 (commit 6b39bc2)

This release fixes [bugs that could damage data and backups](#damage-that-040-could-do). It reads version 1 of the cluster file, and upgrades stores from formats 1-9 to format 10, in mid-move too.

### To upgrade from 0.4.0 (commit 43e2907)

1. Take a `cleave backup` with the old version, and see that it restores. It is the only way back. Finish no move first: its old copy may have rows that a flip has lost.
2. Go through [what breaks](#what-breaks), and change what concerns you.
3. With every store up, restart all routers, coordinators and movers [together](../docs/deploy.md#upgrade). Applications are cut off meanwhile. Each copy is verified again before it can take over.
4. Restart the nodes and control members one at a time.
5. Take a new backup and a new restore point, and look for [earlier damage](#damage-that-040-could-do).

From an older release, also follow the notes of those since, below. Restore points of 0.4.0 still restore, but no longer expire:
remove the repository's folder `cleave` once their backups have.

### What breaks

Each refusal is a clear error, and applies nothing.

**In a sale**, these are [no longer batched](../docs/hot-rows.md#what-is-deferred), so they are as slow as a checkout that locks its stock.

| Now slower | Do this |
| --- | --- |
| A table in a publication, or in a store with a logical slot of another plugin than `pgoutput` | Keep a sale's tables out of feeds. |
| A checkout that is shown an id between two hot updates | Update all the rows first. |
| Your own operators, casts and domains with code; a cast from text to a time; a `NOT VALID` foreign key; partitions with their own indexes or constraints | `cleave check` names each, and the change. |
| Others wait for an open order that has been shown an id, as in PostgreSQL. It used to fail after 1 s. | Set `idle_in_transaction_session_timeout`. |
| `CLEAVE_EXPERIMENT_LOANS` is gone, with the metrics of loans and allotments. | Take them out of your settings and alerts. |

**In applications**

| Now refused or changed | Do this |
| --- | --- |
| Each transaction block holds a connection to the first store, if a default or stored code there has `CURRENT_TIMESTAMP`. [An unforeseen need](../docs/sessions.md#time) of a store's time gets `40001` once, however quick the transaction. | Write `now()`. |
| A cascade between stores that a statement trigger would see as several statements | Put the tables in one group, or use a row trigger. |
| A deferred trigger that mends what a deferred key between stores would find | Write the row before the commit. |
| An earlier transaction's `currval`, or a look for a temporary table, in the trigger of a cascade between stores | Put the tables in one group. |
| The first `FETCH` of a cursor across stores, if a role, format or setting that it reads has changed since `DECLARE` | Set it first. |
| Reading across stores a `seg`, or an `xml` or `tsquery` inside a row, whose text would read back as another value | Cast it to `text`. |
| A lone read across stores whose volatile functions read tables fetches more, and may pass 128 MiB. | Mark the function `STABLE`, or use `REPEATABLE READ`. |
| `*` over a view or function that passes on `pg_settings.source` or `reset_val` | Name the other columns. |
| `REFRESH` of a view over two stores that may change the session, or calls a function of a role that lacks the login's rights | Log in as the view's owner. |
| Dynamic SQL that computes a column's name keeps its table from being batched, or [is refused](../docs/sql.md#xmin). | List the table in `row_versions`. |
| A moved table's code that passes `pg_backend_pid()` on to `pg_stat_activity` or `pg_locks` | Call it in that query itself. |
| A PL/pgSQL name such as `current_date`, where cleave cannot tell it from the keyword | Put it in double quotes. |
| `pg_logical_emit_message` always writes to the first store, and a table whose code calls it cannot move. | Keep its reader's slot there. |
| A function's `SET CONSTRAINTS` that would retime a table in another store, or after which a deferred trigger fires a deferrable one | Send it by itself. |
| A function that removes a parent whose `AFTER` trigger changes a setting which the child's trigger reads in another store | Send the delete by itself. |
| A column under `GROUP BY` the key of a table with heirs, across stores | Add it to `GROUP BY`. |
| `pg_settings.source` of a setting that a function may have given its first value | Send `SET` or `RESET` for it. |
| A session ends with `57P02` if functions changed one setting in one store, and may have changed it back in another. | Use `SET`. |
| A held cursor, or a procedure that commits, whose dynamic SQL is computed or comes from a row, in a store that has had a sale | List the batched tables in `row_versions`. |
| A write of a moved table that looks for other sessions in `pg_locks` or `pg_stat_activity`; `pg_column_size` of a fetched column; `ANALYZE` of a moved table in dynamic SQL | Send that part by itself. |
| Large objects beside another store's tables, at `SERIALIZABLE` | Use `REPEATABLE READ`. |
| A direct read of a moving sequence gets `CL001` during a flip. | Use a router. |
| `cleave.barrier = off` has no effect. | Take it out. |
| A query of several rows waits for a cut, beside steady cross-store commits on its table. | Allow for two more round trips. |
| `TRUNCATE` of a published table whose child is in another store | Use `DELETE`. |
| `pg_current_wal_lsn` and the functions on slots run in the first store, unless the statement names a moved table. | Connect to the other store for its own. |
| Under `FORCE ROW LEVEL SECURITY`, a key between stores that would run the application's code of an index, a check or a cascade, where other owners' policies bind the table's owner | Make those functions `SECURITY DEFINER`, and change the children first. |
| With `cleave.standby`, only a read that is a whole transaction goes to a standby, and seldom beside steady writes. | Leave the primary room for those reads. |

**For operators**

| Now refused or changed | Do this |
| --- | --- |
| A router applies an external first store's `pg_hba.conf` to its client's address too. | Before the upgrade, have that file admit the applications' machines by a password. |
| `cleave check` blocks more: traffic that would be refused, another version of an extension, and moves that would take a third of a store's connections. | Follow its advice. |
| The line that `--carry-feeds` advises ends with a `DO` block, and a flip waits until each slot of the last one has a reader. | Run the whole line. Drop slots that have no reader. |
| A flip, a backup or `reconcile` stops if the stores differ in a sequence's logging, or in the privileges of PostgreSQL's or an extension's objects. | Make them agree. |
| `/metrics` no longer takes the dashboard's password. | Give Prometheus the one that `cleave dashboard` prints for it. |
| A subscription commits synchronously. One that lists another store's table is refused, and the upgrade disables it. | Subscribe in [the owner](../docs/feeds.md). Disable it before a flip. |
| Publishing a follower's table on a direct connection | Use `--carry-feeds`, or publish after the flip. |
| DDL that puts a moved table in a schema that the first store publishes | Carry that feed first. |
| A flip after which an event trigger would miss a view's refreshes | Give the trigger a list of tags, or add `--force`. |
| A `flip --carry-feeds` that is waiting at the upgrade | Ask again. |
| `feeds` and `--carry-feeds` fail if a slot was lost. In their JSON, a feed with `dropped` is not known to be whole. | Copy its tables afresh, and run `cleave feeds G --forget`. |
| `finish` and `abort` while the other store is down, after a forced flip or of a move that 0.4.0 began | Bring it back, or add `--force`. |
| With `wal_level = logical`, each managed standby restarts once, and drops its own logical slots. | Read feeds [through a router](../docs/feeds.md). |
| A materialized view whose owner is not in a group's role stays behind when the group moves. | Give it to that role. |
| A stopping primary with unlogged tables waits for its shutdown without limit. | Give your own systemd unit an hour to stop. |
| `syslog` in `log_destination`, in a store of several nodes, which never reached it | Take it out. |
| A backup's restore can stop, as `pg_dump`'s does, at a function with no `search_path` that uses a name which several schemas have, or none on the default path. | Give the function a `search_path`. |
| `restore-point list` leaves out points that cannot be restored, and names them on standard error. | Take a new one. |
| The SQL that removes cleave has changed. | Run [the new text](../docs/runbook.md), outside a transaction block. |
| Direct DDL while `event_triggers` is off | Set `session_replication_role` to `replica` instead. |
| Answers of dynamic SQL wait in the router's `TMPDIR` beyond 4 MB. | Leave room there. |

### Damage that 0.4.0 could do

Earlier releases could do much of it too. `journal/bugs` has each cause. The rows on a sale concern the tables that a store lists as `batched` in `cleave.xmin_claims`.

| Where | What could happen | How to check |
| --- | --- | --- |
| A flip or reversal | Rows were lost, if a migration ran as a table's copy ended or during the flip. Rows with no key were doubled after a new `tsquery` or `xml` column with a default. `DEFAULT 'now'` changed its value. | While the move is reversible, `cleave verify` names the rows; do not add `--repair`. After `finish`, compare with a backup. |
| An `UPDATE` by key | It was applied twice, if it matched several rows: under a nondeterministic collation, or just behind a migration that widened the key. | Check counters that were updated so. |
| Restore points | They did not restore after a failover, a replaced disk, or a store that was taken out and added again. | `cleave restore-point list` names those behind a gap. Trust no old point of a store's second life. |
| A restored `cleave backup` | Generated columns, views, policies, triggers and indexes were wrong if two schemas had an object of one name. It lacked later stores' large objects and publications, and user mappings' options. | Compare `pg_dump --schema-only`, and those values, with the source. |
| Rights | A role that could create a function could run it as cleave's superuser or another team, by a view's update, a refresh, a batch or a restore. The owner of a table with `FORCE ROW LEVEL SECURITY` could pass other tables' policies. | Look for unexpected superusers and grants, and [rotate the secret](../docs/deploy.md). Drop `cleave_keys_*` roles where cleave was removed. |
| Row security | A join across stores showed or stored another tenant's rows, if a policy called an `IMMUTABLE` function that reads a setting. | Look for such policies. |
| A subscription | It lost all changes to a table that had moved, and its last rows at each failover. | Compare its tables with the publisher's. |
| Carried feeds | A reader lacked events after a failover, a switchover or a second flip, or got columns and rows that had been withdrawn. Messages of `pg_logical_emit_message` were lost, and so were the rows of a first copy that had not begun. | Compare subscribers with their tables, and `pg_publication_tables` in each store with what you mean to publish. |
| A write that read another store | It stored `xml` without its declaration, a regrouped `tsquery`, the text `NULL` in arrays, too small totals by `citext`, or half of a direct client's commit. | Compare such copies with their sources. |
| A write across stores | It deleted or missed rows if it named a `WITH` query twice, had a bare column under `NOT MATCHED BY SOURCE`, or used an enum or `citext` parameter twice. | Look for such statements, and compare with a backup. |
| Clean-up jobs | A write of a moved table that asked `pg_stat_activity` or `pg_locks` took live workers for dead. | Look for such statements. |
| Foreign keys | A cascade into a table with a `DO INSTEAD` rule left orphans. | Look for children with no parent. |
| Sessions | `SET search_path TO local`, or any value that ends in that word, was undone. A role or setting that a function had set could be lost. | Look for writes to the wrong schema. |
| A restore to a time | The time that `restore-point list` printed chose the point before. | Restore again by the point's name. |
| An encrypted archive | A primary that was paused in a failover could spoil a segment. | Run `cleave pgbackrest NODE -- verify`. |
| Extensions | A store was seeded with the default version, or without your changes to its functions, and could answer otherwise. | Compare `pg_extension` in the stores, and repeat such changes through a router. |
| Roles | One that was dropped directly in the first store stayed in the others. What was granted to a built-in role, such as `pg_read_all_data`, did not hold there. | Compare `pg_roles` in the stores, and drop those directly. |
| Triggers | Deferred ones ran too early, and statement and `TRUNCATE` triggers twice. Those of a cascade stored another session's `currval` or setting. A later `session_replication_role = replica` left orphans. | Check balances and audit rows, and look for children with no parent. |
| A sale | An update lost its write of a key column, used the server's time zone or PostgreSQL's operator, or stored a renamed enum's other member. A cast's writes outlived `ROLLBACK`. | Compare with the application's record. |
| A sale | Two rows got one id after `setval`. A dropped key made two rows one. A feed lacked updates, and had lines before their orders. | Look for duplicates in columns with no unique index, and check readers that count updates. |
| Times | A transaction stored two values of `now()`, or a time in the wrong zone after a function's `RESET`. | Compare the times of rows that were written together. |
| A clean stop | Unlogged tables were emptied beside a feed's reader. | Load them again. |

### New

- [Stores are added and taken out](../docs/deploy.md#add-or-take-out-a-store), and the secret is rotated, with no restart.
- [Change feeds](../docs/feeds.md) that are read through a router outlast a failover.
- [`cleave trial`](../docs/check.md) shows what a flip would slow. `cleave release` lets a team leave with its store.

## 0.4.0 (commit 43e2907)

It reads version 1 of the cluster file, and upgrades stores from formats 1-5 to format 6, in mid-move too. It mends bugs, some of which lost or changed data.
`journal/bugs` has each.

### New

- A checkout [stays batched](../docs/hot-rows.md) across savepoints, reads of tables that seldom change, inserts that really run in another store, and hot rows' triggers that set columns or keep a ledger.
  `cleave check` gives each hot statement's step.
- Amendments and restocks wait for no open order. Cross-store transactions take fewer round trips, commits wait for no lone join, and a busy router's point reads share pipelines.
- [Recovery to a point in time](../docs/recovery.md), with pgBackRest.
- [Reads on standbys](../docs/replicas.md), by `cleave.standby = on`. An external store's declared replicas no longer block a move.
- [Change feeds follow a flip](../docs/feeds.md), with `--carry-feeds`.
- `cleave crossings` lists what still crosses a group's border, and compares that with a saved baseline.
- [Migrations that rewrite a table](../docs/copying.md#schema-changes) work in every phase of a move, and materialized views block none. `reverse` verifies only what DDL can have changed.
- A primary whose disk or network is slow is replaced. Roles share [one budget of connections](../docs/scale.md) to each store.
- In an outage, `status` and the dashboard show the last known groups, and which are unavailable.

### To upgrade

From 0.2.0 or earlier, follow the steps under those versions as well.

1. Take a `cleave backup` with the old version, and see that it restores.
2. Find any use of what is now refused, in the table below, and change it.
3. If an application uses `xmin` as a row's version, as Entity Framework does, add its tables to [`row_versions`](../docs/sql.md#xmin) in the new cluster file.
4. With every store up, restart all routers, coordinators and movers [together](../docs/deploy.md#upgrade). Then roll the nodes and control members.
5. Look for [earlier damage](#damage-that-030-could-do).

| Now refused or changed | Do this |
| --- | --- |
| A table whose `xmin` is read is not batched. Reading it is refused if the table has been batched, or is moved and its writers' transaction ids are known to clients. | List the table in `row_versions`. |
| On a direct connection to a store that does not own it: `COPY table TO`, `SELECT` from a sequence, and `PREPARE` | Use a router. |
| After DDL on a direct connection, a statement between stores that uses what now differs | Repeat the DDL through a router or undo it, and run `cleave reconcile`. |
| `reverse`, `finish` or `abort` that would leave a publication, slot or subscription of the group behind; `move` into a store that publishes its tables | [Carry the feed over](../docs/feeds.md), or add `--force`. |
| Between major versions: a name that only one of them reserves, such as `system_user` or `json_value`. It blocks a move, and all DDL where such a move was made. | Rename them all in one transaction. |
| A login trigger that writes. It also blocks a move. | Have it return if `current_setting('cleave.pooled', true) = 'on'`. |
| Moving a table whose trigger's dynamic SQL may take an advisory lock | Lock a row, or make the call in plain SQL. |
| `ATTACH PARTITION` or `INHERIT` that takes a key's table into another group while that key has deferred checks | Run `SET CONSTRAINTS ALL IMMEDIATE` first. |
| Once split: `pg_prewarm`, `pgstattuple`, `brin_summarize_new_values`, `pg_restore_relation_stats` and their kin, with a computed relation or beside another store's table | Name the relation by a constant. |
| Code that may `RESET` a start-up option with which no pooled connection can be started | Send `RESET` by itself, or give the option with `SET`. |
| A signal to a computed process id that no process has | Pass the id as a value. |
| A violation of a key between stores gives `0A000` under PL/Python, PL/Perl and PL/Tcl, whose handlers missed it. | Write the row from plain SQL. |
| A statement that a migration overtakes can get `40001`. Its session is ended if the new code may have left a lock or a setting unseen. | Run it again. |
| `flip` and `reverse` refuse the orders that are queueing for an overloaded hot row, where they gave up. | Run those again. |
| A table that gets ids after a deferred update has an internal trigger, so `DISABLE TRIGGER ALL` takes a superuser. | Use `DISABLE TRIGGER USER`. |
| In a managed store of several nodes, PostgreSQL's log does not reach syslog, is in English, and has at least the warnings. `ALTER SYSTEM` cannot change that. The kernel must have seccomp filters, and programs that PostgreSQL starts cannot use `sudo`. | Read the node's standard error, and use the store's `settings`. |
| A statement that stores `pg_backend_pid()` stores the session's own, which keeps a connection to the first store. | Allow for those in `max_connections`. |
| With a first store of PostgreSQL 15, the function `system_user` is refused in a newer store. | Put an alias of that name in double quotes. |
| On a direct connection, a look at a placeholder in a read-only transaction or on a standby, and its `ANALYZE`, `REINDEX` or `CLUSTER` in a block | Use a router. |
| A write of a table that open orders have read after their update waits for them, up to 1.3 s. | Allow for that in `statement_timeout`. |
| A row that stays overloaded refuses further lockers after 50 ms. | Run those again, after a pause. |
| Dynamic SQL that overlaps a flip is answered only when it ends, and gets `40001` past 64 MB. | Run it again. |
| A follower lags by up to 150 ms. Some `reason` labels of `cleave_hot_slow_total` have changed. | Adjust alerts that use them. |
| In the cluster file: a path that begins with `~` or `$`, and a pool size with a leading zero | Write the path in full, or as `./~/...` for the folder that an earlier release made. |
| In a client's `options`, a setting without `-c`, which PostgreSQL refuses too | Add it. |

### Damage that 0.3.0 could do

Earlier releases could do it too.

| Where | What could happen | How to check |
| --- | --- | --- |
| A flip | Ids were given twice, if a temporary table's default, a cursor or a long statement drew during it. | Look for duplicates just after each flip, in columns with no unique index. |
| `finish`, `abort`, regrouping | A function or dynamic SQL read the old copy, if its transaction was open across the flip. `COPY TO` under an older snapshot gave no rows. | Check what such jobs wrote, and repeat such exports. |
| A failover | A commit whose backend had been signalled was read and then lost, which could leave an orphan in another store. | Look for "canceling wait for synchronous replication" or "canceling the wait" in the old primary's log, and then for children with no parent. |
| A clean stop | Unlogged tables were emptied, if the standbys were slow or had stopped. | Load them again. |
| DDL on a direct connection | A write across stores rounded or cut values to the old type. A cascade ran for a key that had been dropped. | Check the writes since the DDL that `cleave status` lists. |
| PostgreSQL 15 | A statement across stores that named a column `system_user` changed the wrong rows. | Look for such a column, and check what wrote by it. |
| A migration | Rows under a deferred `NOT VALID` key were orphans, if it then attached their parent. | Run `VALIDATE CONSTRAINT`. |
| Change capture | A feed that was carried over by the manual's steps lost events, and `finish` ended one silently. | Compare subscribers with their tables. |
| Exports | A direct `COPY TO` from a store that did not own the table was empty or stale. Restored statistics went to a placeholder. | Export again, and run `ANALYZE`. |
| The protocol | A `COPY` stayed although its pipeline failed. A dead client's write was committed in spite of `client_connection_check_interval`. `transaction_timeout` cut a procedure off. A `DateStyle` in `options` lost its order under JDBC. | Check loads that failed, and dates that could be read both ways. |
| A sale | Ids showed out of order after a direct client had locked a hot row. | Compare the count of a job that pages by id with its table's. |
| A sale | Rows that one batch committed share an `xmin`, and nothing records which. As a row's version it is still right. | Do not take equal values for one transaction. |
| Audit columns | `pg_backend_pid()` was that of a pooled connection. | Do not take equal values for one session. |
| Times | Dynamic SQL or `'now'` in a text stored a time that was not its transaction's. | No query finds these. |

### New

- `cleave dev up --round-trip 1ms` delays every hop, so that one machine behaves like a network.
- Routers take direct TLS and protocol 3.2, and stores' URLs take libpq's parameters and lists of hosts.
- [One page](../docs/catalog-edits.md) lists every edit that cleave makes to PostgreSQL's catalogs.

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
