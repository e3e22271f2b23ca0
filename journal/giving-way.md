# When the mover gives way, and what that costs it

DDL that waits for the mover holds its locks in the other store meanwhile, so the mover always gives way. Twice that meant that it never finished.

## An index build

Any waiter cancelled a build. At ten million rows the coordinator's own warming cancelled 161 builds in eight minutes, and monitoring of index sizes did the same.

| Option | Verdict |
| --- | --- |
| Give way only to a lock stronger than `ACCESS SHARE` | Passes both scripts. But a migration may read an index while it has locks elsewhere, and a reader may hold a table that a migration waits for. A periodic `ANALYZE` still restarts the build. |
| Never give way after two restarts | Writers could queue behind a migration for a whole build. |
| **Give way to whoever holds others up** | Chosen. A read, `VACUUM` or `ANALYZE` waits, unless its transaction is a router's schema change or someone waits behind it. |

## A backlog

A backlog was one batch with one position, so DDL that came more often than the batch took kept it at that position for ever.

| Option | Verdict |
| --- | --- |
| Slices by transaction id | A slice reads rows as of now, so a unique value may still be held by a stale row of a later slice. A table with no key needs commit order, which ids do not give. One large transaction cannot be cut. |
| Make DDL wait for the whole batch | Minutes, and not if it has locks already. |
| **Park the keys, and go on as a copy does** | Chosen. Parking opens no table, so DDL cannot fail it. Stale rows are deleted and read again in slices, which `cleave.parked` and `cleave.missing` remember through any crash. The table's load already keeps verifications and flips out. |

The first version was right and slow. With a migration every 1.5 s, each of which had the table for about 1 s, it deleted 27,000 stale rows a second and read 10,000 again: a million would have
taken 150 s. Since the position had moved, DDL no longer waited its 5 s for the follower, and the slices had shrunk to where their fixed cost ruled. Now DDL waits for a backlog too, and a slice shrinks only while none commits.

These are single runs on four cores whose host took about half of their time. A million rows beside migrations drained in 69 s. Three runs on still busier cores took over 75 s,
where one batch with no migration took 52. With 300,000 rows, side by side, it took 53 s, and the old position never moved.

A batch turns into a backlog only after it has lost a second, since each key is then written twice more. Still whole: the parking, which holds one snapshot, and the changes of a table with no key,
for which DDL waits after two restarts. Parking can be sliced by transaction id, since its order does not matter.
