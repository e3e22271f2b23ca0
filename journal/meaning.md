# What a move must carry besides rows

## The problem

Verification proved that two stores had the same rows. Small scripts then showed that the same statement still gave another answer
after a flip, with no fault and no warning:

| Script | Before the flip | After it |
| --- | --- | --- |
| `INSERT` of `'03/04/2031'` under `DateStyle = DMY` in `postgresql.conf` | 3 April | 4 March |
| An outbox read in order of `xid8` | Every event | None of the new ones, whose ids were lower |
| A table's OID stored in a `regclass` column | That table | Another, or none |
| A `CREATE UNIQUE INDEX CONCURRENTLY` that fails | An invalid index | A valid one that refused nothing |
| A logical subscriber | Every change | None |

A search for more of the kind found: unique indexes restored in order of name, so that a row which breaks two names another one;
foreign keys that were switched off and came back on; hash partitions on an enum, which hashes its OIDs; `xmin` as a row's version;
revoked memberships that the target kept; a database with another name; and a locale that sorts differently under one name.

## Settings

| Option | Why not |
| --- | --- |
| Block the move until both files agree | It is a chore for every adoption, and drifts again afterwards. |
| `ALTER SYSTEM` in the target | Each node has its own file, so a failover would lose it. |
| `ALTER DATABASE ... SET` | It takes the slot that the application's own `ALTER DATABASE` uses, and a `RESET` would lose the value. |
| **`ALTER ROLE ALL SET`** | Chosen. It is replicated, and ranks just above the file. |

The server's value is hard to read, since cleave's session overrides several. It comes from `pg_settings` where the source is the
file, and else from `pg_file_settings` and `postmaster.opts`, which also name the custom settings that no view lists.

One guess was wrong. A router shields a session from role defaults that are newer than its login, and took a carried custom setting
for one, so it closed the session. The target now lists which of its defaults stand for the file.

## Transaction ids

| Option | Why not |
| --- | --- |
| Raise the target's counter | Only `pg_resetwal` can, with the server down, or burning up to billions of ids. A reversal needs it again. |
| An offset for each store and epoch, in rewritten defaults | One transaction would still have two ids, and `pg_snapshot_xmin` would not bound the other store's. |
| Refuse outside the first store | Built first. It kept every table with `DEFAULT txid_current()` or an audit trigger from moving, which is too many. |
| **The first store's id, passed as `now()` is** | Chosen. It costs such a transaction a round trip and a prepared part in the first store. |

Snapshots and the status of other transactions are still refused beside another store's table, and `check` finds them beforehand.

OIDs that a function computes are refused too. A use that stays inside the store, such as `TG_RELID::regclass` or a comparison with a
catalog's column, is allowed. One that passes through a variable is refused even if it is harmless. An OID that a function reads from
a catalog's column and then stores is not seen.

## Failed indexes

The first store went first, and its empty placeholder passed any unique index. Now the owner goes first and the first store last.

Dropping the leftover everywhere would have been simplest, but then `DROP INDEX` and `REINDEX` fail where PostgreSQL's succeed. To
give a follower with rows an invalid index without building it, the router starts the same concurrent build behind a lock that it
holds itself. The build commits its catalog entry, waits for that lock, and times out.

The backfill had used "not ready" to mean "suspended", so it would have rebuilt a failed index for ever. It now lists what it suspends.

## Unlogged tables

Every start is a recovery, which empties each relation that has an init fork. After a clean shutdown the supervisor renames those
forks until the promotion is done. Copying the data files back afterwards was not tried, since the server is taking queries by then.

## The old copy

Between the target's opening and the sealing of the old copy, a direct client could read the rows as of the flip. It is now refused from the
fence on. That takes dropping every cached plan inside the stall, so it is done only if such a client is connected.
