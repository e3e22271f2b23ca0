# What looked written twice

## The problem

A review found the same idea built in several packages, and a hand-written RPC layer in a program that already links gRPC. A copy is a place
where a fix can be missed. But two things that only look alike are worse off joined.

## Joined

| What | Was in | Now |
| --- | --- | --- |
| Gathering requests while an earlier one runs | The barrier and the foreign keys' prober | `combine.Lane` |
| A string as an SQL constant | Seven places | `literal.Text` |
| An array in text or binary | Joins, batches, foreign keys and the relay | Package `literal` |
| SQLSTATEs | Local constants and bare strings, some under two names | Package `sqlstate` |

The two lanes differed in one detail. The barrier closed a round when it started the goroutine, and the prober when that goroutine ran. With the barrier's rule,
three probes sent in a row would have taken two queries and then waited for a third. The prober's rule suits both, since the round has still not begun.

## Left apart

| What | Why |
| --- | --- |
| `combine.Queue` and `combine.Lane` | A queue's run uses its caller's goroutine and session, and the caller cannot leave. A lane's joiners go on with other work, and may stop waiting. |
| The pool's slots and the door of the batches | Slots have a fixed number, and shorten the wait for one. The door has no wait, and searches for its limit by the coordinator's backlog. They share only the time after which a queue counts as an overload. |
| The arrays of a decision | They hold numbers, and are appended without a string for each, in every cross-store commit. |
| A foreign key's `act` and `act_as_caller` | One is `SECURITY DEFINER`, which cannot be chosen at the call. |

## Calls to a coordinator

    go run ./experiments/grpc

That sends 600 bytes and gets 32, over the cluster's TLS, with both ends in one process. These are µs of CPU for a call, in three runs on four cores of a busy machine.

| Callers | `rpc` | gRPC, unary |
| --- | --- | --- |
| 1 | 32, 45, 43 | 124, 135, 137 |
| 64 | 25, 26, 20 | 129, 125, 136 |

An order makes two calls or more, so at 5,000 orders a second gRPC would take about one more core, split between the routers and the one coordinator that keeps the queue.

It would also replace less than it seems. A lost coordinator must be noticed in 400 ms, and a gRPC client pings every 10 s at most. What a router holds in the queue
must end with its connection, and a unary call does not see that. And the router must know whether a failed call may have run, while `Unavailable` covers both cases. One stream
for each coordinator would allow all three, but keeps the table of calls, the pings and the errors, and so replaces only the hundred lines of framing. It was not built.

The messages' hand-written codec is gone: they are CBOR, from a library.
