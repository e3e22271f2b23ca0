# What must a call of dynamic SQL cost?

A function that read one row by `EXECUTE` took seven round trips, one replicated write and 3.9 ms of its backend's CPU. Sent straight to the store it takes one, none and 0.04 ms.
The aim was one round trip, by treating every statement as either plain or code: PostgreSQL says which, and code always passes the whole barrier and brings back one report.

## The floor is two round trips

The router must see the report before the commit, since it may have keys to check, DDL to repeat or a lock to refuse. It must ask again after the commit, because nothing in SQL tells `SET` from `SET LOCAL`
before then, and `LISTEN` takes effect only then.

| For one round trip | Why not |
| --- | --- |
| Commit in the same flight, behind a check that fails unless the call left nothing, and run it again the long way if that fails | A second run repeats what no rollback undoes: draws, session locks, `dblink`. |
| Answer after a clean report, and commit afterwards | No query shows a pending `NOTIFY`, which a failed commit would then lose after it was acknowledged. |

## What was built

| Change | Saves |
| --- | --- |
| The read-back of settings and leftovers ends the statement's flight. It counts only if the router then wants those very queries, and nothing has been sent since. | 1 round trip |
| The second read-back follows `COMMIT` in its flight. So does the connection's reset, on the guess that the session's settings are unchanged. | 3 |
| The extra wait for the standbys is only for a commit that can run code: one with a deferrable trigger in the schema, a pinned connection or a notification. A commit that may have drawn is made to write. | 1, and the replicated write |
| A lone statement that has no transaction id skips the first search of `pg_settings`. | 0.6 ms |
| The tests for cursors, statements and locks are in PL/pgSQL, which keeps its plans. | Not timed by itself |

With one client on three shared cores, in two alternated runs, a call took two round trips, 2.5-2.8 ms of its backend and 0.5-0.6 ms of the router, against 3.6-3.8 and 1.2-1.3.
That is 260-301 calls a second, against 182-200. **The aim of one round trip is missed.**

A function that does change a setting for good now pays two more round trips after its commit, where the next borrower of the connection paid them.

## What was not

The store still gets about 35 statements. One function in their place would save some 0.2 ms, since the time goes into `pg_settings` and `pg_locks`, which PostgreSQL builds whole for any question.

No prediction was deleted. The reading of functions' bodies chooses the store and the time, and finds what must be refused before it commits. A report comes too late for those.
It also spares an ordinary trigger this report, which costs twenty times as much as the write. Asking PostgreSQL through `CREATE FUNCTION ... BEGIN ATOMIC` would replace only the analysis of the
statement's own text, at a write to the catalogs for each shape, and was not built.
