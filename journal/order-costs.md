# Where do a batched order's round trips and CPU go?

**Problem.** At 5,000 orders/s an order cost 2,150 µs of CPU, of which 870 were in the primaries, where hand-made batches need 145. The aim was 10,000 a second through a split, at a p99 of 100 ms. **It is missed.**

## Where it goes

A router's profile is flat: a quarter is system calls, most for the client's own round trips. In the stores, most goes on starting work and not on rows.
These are medians from the servers' logs, on four busy cores with 64 clients, so compare them only with each other.

| Statement | Before: µs, and calls for an order | Change | After |
| --- | --- | --- | --- |
| The digests of a batch's tables | 744, 0.44 | Kept in a plan | 82 for each table, 0.71 |
| The start of a shuttle | 108, 3.4 | A crowd's shuttles leave 1 ms apart; a function in SQL, planned at each call, became PL/pgSQL | 98, 2.4 |
| A look for parents | 280, 1.6 | The same gap, and it starts beside the rehearsal | 330, 1.3, and one round trip fewer |
| A sequence's ceiling | 239, 0.66, and a lease's renewal when it is new | Read in the shuttle, whose own commit is replicated if it is new | 204, 0.59, and one or two round trips fewer |
| The rehearsals | 150, 4.3 | | The same |

The changes were timed only together, with `blind-guarded` on a split cluster, on a virtual machine with 32 cores. Of three alternated runs of each, only one lost little time to the host.
The other two of the new code lost over 1,000 CPU-seconds each, and placed a quarter as many; of the old code's, one lost 171 and had like figures, and the measuring script failed in the other.

| The quiet run | Before | After |
| --- | --- | --- |
| p50 and p99 at 5,000 offered a second, ms | 160, 553 | 36, 68 |
| p50 of 768 clients with no pause, ms | 114 | 86 |
| Their CPU for an order: primaries, routers, coordinator, standbys, µs | 1,199, 924, 186, 144 | 772, 796, 176, 135 |

Later, with other changes too, `make bench ARGS="--rate 6000"` had a p99 of 68-92 ms outside its flips, and of 137 ms in all. At 10,000 it used 20 cores on average, fell up to 8 s behind, and so broke P5. No order failed. Each ran once.

**What limits it** is CPU. Each of an order's statements wakes its client and a router, and four wake a backend too, whose rehearsal costs as much to set up as to run.

## The digest

A schema version would miss `TRUNCATE`, `VACUUM FULL`, and DDL in a store that is not the first. PostgreSQL already knows when a table changes, because it drops the plans that name it.
So `cleave.planned_digest` is declared immutable, and the planner runs it. A trigger's function and a domain's default change with no word to the table, so their rows' versions are still read.
Any mismatch falls back on the real digest, and a partitioned table always does.

## Options that lost

None of these was built.

- **Leased blocks of ids.** Two routers would give ids out of the order of their statements, which a sequence with no `CACHE` never does.
- **A ceiling far ahead, kept in a table,** to which a new primary raises its sequences. It would end all waiting for ids. But a direct client can draw before that is done, and cleave does not promote an external store.
- **Opening a batch in its prepare.** Its ids are drawn meanwhile, in the queue's order, and its `COPY` needs them. So with no leased blocks that round trip stays.

## Wrong guess

That sharing a pipeline makes a rehearsal cheap. With five under way and no delay, there were 1.3 rehearsals in each.
