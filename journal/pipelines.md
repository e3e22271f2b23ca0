# How can any mechanism's query go in another's round trip, and how do sessions share one?

The kernel takes over half of a router's time, so speed must come from fewer round trips. But `Conn.Receive` returned one list of results, and
each sender picked from it by position. A statement's own was first unless it had a probe, and two flags said which read-backs followed.
A commit's was first once the holder's inserts had been cut off the front. To add a query with a result, one had to change every
reader of that pipeline. Joins and batches had each built a list of handlers of their own to get round that.

## A handler for each query

Each queued query now carries a `Handler`, as in pgx's `Batch`, and `Receive` returns only an error.

| Option | Verdict |
| --- | --- |
| A new package over `pg/wire` | Rejected. The steps, the cache of prepared statements and the reception share private state. A wrapper would have repeated a dozen methods, and needed a positional API exported beneath it. In `wire`, which every layer may import, the compiler keeps the buffer and the steps private. |
| A closure as the handler | Rejected for a point read's way, as it allocates. `Handler` is an interface, and a pointer to a field implements it: `&r.Tag`, `&p.commit`. |
| Calling every handler as its result arrives | Not enough. A read-back counts only if the whole statement succeeds, and a batch takes its results under a lock. `Postponed` holds those until `Deliver`. |
| No list of results from `Exec` either | Not done. Most callers read the one or two queries that they wrote a line above. The faults came from those that add to another's list and cut the results again. They use `q.To(handler)`, which leaves that query out of what `Exec` returns. |
| Moving cleave's own pgx connections to `wire` | Not done. A `pgx.Batch` has handlers already, and no client's query goes there. |

`forbidigo` refuses the other ways in `router`, `cross`, `hot`, `commit` and `store`: pgconn's `StartPipeline`, `ExecBatch` and `Frontend`, reading
`BatchResults` by position, and `Hijack`. Six planted uses gave six errors. Three real ones are excused: two pipelines of `COMMIT PREPARED`,
which have a Sync between their queries and no results, and a feed's replication stream.

## One way to share

There seemed to be four.

| Was | Is |
| --- | --- |
| Point reads: a lane, a waiting car and a timer | A `Lane` with a limit on size, on waiting and on a slow pipeline, and `QueueReads` |
| Rehearsals: `combine.Queue` | A `Lane` with none of those limits |
| Joins: a map of open parties, with their own waiting and giving up | A `Shared` and `QueueReads`. They need no lane, since their cut says when they go. |
| A client's pipelined reads | Not shared between sessions at all. Each is now the handler and the sink of its own query, where one sink counted `CommandComplete`s. |

`base/combine` stays for work that is not a client's pipeline, such as cuts and logins. Its `Queue` was the other candidate for the one mechanism. It
makes a channel for every caller, even one that finds room, and its members cannot give up on a slow leader.

Merging changed two timings. A patient read whose gap has passed now waits for a place, for at most 2 ms in all, where it used to go without one.
And reads, like rehearsals, can join until their leader has woken.

A rehearsals' lane is dropped whenever no pipeline is under way, and forgets when the last began. So their gap of 2 ms holds only for
those who come during a pipeline. That was so before, and is left. Whoever wants one pipeline a tick should begin there.

## What it cost

The recorded traffic is unchanged. One router and a moved table, with pgbench's prepared statements, in three alternated runs:

| Router's allocations; µs of CPU | Before | With handlers | With sharing too, and the first version of the one loop |
| --- | --- | --- | --- |
| Point read, 1 client | 26-31; 175-253 | 28; 215-242 | 28-30; 185-227 |
| Lone update, 1 client | 68-75; 335-550 | 66-72; 420-510 | 67-69; 400-500 |
| Point read, 32 clients | 23-24; 133-170 | 23-24; 130-165 | 24; 149-165 |
| Share of those that went together | 62-66% | 64-67% | 62-65% |

The host took half of the processors' time during these runs, and the counts include the router's background work. So they show no
large change, and could not show a small one. A test holds a read that finds room in its lane to no allocation there.

## Names

| Older entries say | The code says |
| --- | --- |
| carpool, car, driver | Shared point reads; `wire.Shared`; its leader |
| shuttle, passenger | Shared rehearsals; `rehearsalRun` |
| party, host | `sharedJoin`; its leader. Among rehearsals an `execution`, and in a pool a `claimant`. |
| convoy | `clientPipeline`, a request's `Followers` |
| cargo | `finalWrites`; in a copy, `copySize` |
| echo | `Derivation`, derived rows. The metric is still `cleave_hot_echoes_total`. |
| errand | `ContainedWrite` |
| stake | `Interest` |
| scout | `inspector`, `Inspection` |
| understudy | `scriptWarmer` |
| proviso | `condition` |
