# Materialized views

**Problem.** A materialized view stayed in the first store, and blocked the move of every table that it read. That was all three of listmonk's groups.

| To move one | Result |
| --- | --- |
| Refresh it in the new store at the flip | Its rows are state: those of its last refresh. Clients would see them change, and a long refresh does not fit in a stall. |
| Repeat each `REFRESH` in the follower | The follower lags, and the view may call `now()`. The first copy still has no source. |
| Replace it with a table and a view | Every tool sees another schema. |
| **Copy its rows** | Chosen. It takes no `INSERT`, so the mover's transaction sets `relkind` to that of a table, and sets it back before it commits. |

To the relay it is then a table with no key and no triggers, whose only write is a reload. The event trigger for `REFRESH` passes the fence and notes that.
So chunks, indexes, verification, read guards and flips needed nothing new. Three things did: `LOCK` refuses such a view, one that has not been filled cannot be
scanned, and its `relispopulated` must travel with its rows.

Nobody declares one. It joins the group that it reads as that begins to move, so a declaration cannot separate it from its tables.

**One that spans stores** stays in the first store. The same change of kind lets a router refresh it by an `INSERT ... SELECT` across stores, on one cut and within that statement's limits.
`CONCURRENTLY` deletes all rows and inserts them again, so readers do not wait, though it writes more than PostgreSQL's own would.
PostgreSQL runs the query as the view's owner, and so does the router, by `SET LOCAL ROLE`. [That is no confinement](bugs/refresh-across-stores-runs-as-the-admin.md), so code that could gain by leaving the role is refused.
A plain refresh ends with [a real one of the view from itself](bugs/refreshed-view-is-empty-for-an-older-snapshot.md), which freezes the rows.
