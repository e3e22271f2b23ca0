# What is still open in moves and stores, and what was tried

Each bug in the table has a script that is expected to fail. [One experiment](../experiments/fence/guards_that_failed.py) has the first two attempts.

| Bug | Attempt | Result |
| --- | --- | --- |
| A fast-path `setval` with text arguments is lost in the old store. | A wrapper on `regclass`'s input function, the only code that such a call passes | It costs nothing that one run could measure, against our earlier guess. But `pg_input_is_valid('absent', 'regclass')` then fails with `42P01`, for every client. libpq's fast-path calls are binary, and guarded. A twin of `setval` under another OID was not built, since every stored expression would have to be rewritten. |
| A quiet direct client's cancelled commit is read and lost (N3). | A trigger on each table that turns the log up | One that fires at the write misses a later `SET`. A deferred one makes `TRUNCATE` and `CREATE INDEX` fail with `55006` after any write. Without the log line the backend makes [no system call that could be held](bugs/quiet-direct-commit-is-read-then-lost.md). |
| No flip fits at a round trip of 50 ms (N51). | A build with a deadline of 1.5 s | It flipped an idle table with a stall of 567 ms. The drain alone is six round trips or more. The timers leave no room for that and a failover within P5, so it was not kept. A drain with fewer round trips was not built. Its script has since passed once, with a stall of 553 ms, and does not confirm that its delay applied. |
| A flip gives up beside slow writers (N49). | None new | With writers of 3 s that begin a second apart, the next one is held for 2 s at least, or an open one fails. [The earlier build](bugs/flip-rolls-back-slow-writers.md) showed that. |
| DDL needs a store that is down, though its only move was aborted. | Read, and not changed | A router could strike it off the roll, but it could then come back only empty, and a brief outage must not decide that. To have it miss DDL and be seeded anew needs a state on the roll that every process heeds. |
| A flip waits for any open transaction that has run DDL. | Read, and not changed | Comparing the schemas, the roles, the guards, the stand-ins and the rehearsal each shut out all DDL, and the open transaction may still go on to alter the group. They would all need a lock for each group. |
| `\d` lacks a table's indexes for a second, during a copy into the first store. | Not built | A lock that keeps autovacuum out would have to give way to each build and to a client's `ANALYZE`, and would end with the mover. So it narrows the gap, and cannot close it. |
| A reversal waits for a rewritten table (N77). | Not built | The follower could rewrite its own rows. That doubles the migration's lock, and the reversal would still wait for a comparison, which takes [a fifth to a half](backfill.md#beyond-memory) of a copy's time. |
| A stopping primary's unlogged tables hold up all writes (N57). | Not built | To promote first and copy behind locks leaves a moment in which they are empty and unlocked. Pages that are read then stay in the buffers. |
| A failover loses a slot that is read directly (N6). | PostgreSQL 17's `synchronized_standby_slots`, on ordinary servers | It holds back a slot, but [not the copy that a new primary would make](bugs/failover-loses-a-direct-readers-slot.md). |
| A flip backs off beside a queue of writers that have already written the group. | None new | [They are slow writers](bugs/flip-gives-up-beside-a-queue-for-a-row.md), so the longer hold of N49 is the only way. |
| A flip starts over while functions are replaced, if an index runs dynamic SQL. | [Following the names in the bodies](bugs/flip-starves-while-functions-are-created.md) | That cured all but dynamic SQL, which may call any function. To skip the comparison could hand over an index that misses rows. |

## Limits that are no bugs

- **A reader that does not add its new slot** hears no more of the group, [as on one PostgreSQL](feeds.md#what-changes-while-a-flip-waits).
- **A lagging subscription that is refreshed** skips a table that has left its publication, on one PostgreSQL too. Here it [gets an error](bugs/quick-reversal-loses-the-subscribers-rows.md).
- **The carried feed that never caught up.** Its likely cause has now been seen, with the primary's look at the slots held back. A slot was dropped past the routers, a failover brought it back, and `cleave feeds` waited for its reader. That command names the slot, and says to drop it.
  A drop is not in the log, so no standby can know of it, and [PostgreSQL's own synchronized slots come back too](../experiments/limits/failover_slots.py). That this was the cause in that run is not shown.
