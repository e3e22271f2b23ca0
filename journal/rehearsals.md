# How can any checkout be answered early, and still get PostgreSQL's answers?

## The problem

At 9a54f80 the router deferred a statement by keeping its text, and ran it later in a batch. So whatever could mean something else
later was an obstacle: a domain, a touch trigger, a function, `SET LOCAL`, a savepoint, a key from the hot table to another store. Of
thirteen ordinary checkouts none was batched, and split they gave 5-220 orders/s. What was deferred also got wrong answers: a duplicate
key or a missing privilege came at `COMMIT`, and ids drawn after the update showed out of order.

## Options

| Option | For | Against |
| --- | --- | --- |
| Lift the obstacles one by one | Each is small | Each needs its own argument that the text means the same later. Errors still come late. |
| Evaluate in the router | No round trip | A second implementation of PostgreSQL's types, casts and collations |
| **Rehearse in the store, and defer values** | One mechanism. PostgreSQL evaluates everything, as the client. | A round trip for each statement |

Only the third was built in full; the first is 9a54f80's design. A rehearsal is one query that locks nothing and returns every column
of the new row in binary, with whether it passes its checks, takes a key, and has its parents. Values mean the same on any connection, so a
batch can load them with `COPY`, for many roles at once. Stamping triggers are inlined, and the batch runs as a replica, so they fire once.

The small steps (domains, enums, `IN`, stamps, `SET LOCAL`, savepoints, returned defaults, parents anywhere) all came with this one
change, so they have no separate figures. Each was the difference between the batch and the holder's path, which is about 100 to 1.

## Echoes

On 18 machines at 4,000 orders/s, a shop order spent 61 of its 104 ms ahead of `COMMIT`. A rehearsal took 5.5 ms, and an order has five to
nine. Most are of rows that depend on nothing stored: a reservation, the lines, an invoice.

So such an insert takes another transaction's rehearsal as its model, and the router substitutes whole numbers and tests their bounds.
Anything else must be byte for byte the model's. A model with a time to live would have made a `LOCK TABLE` that ended just before
`BEGIN` cost a `40001`. Instead the model must have begun after the transaction did. That needs no timer, and turns itself off at low rates.

| Statement | Rehearsed, ms | With echoes, ms |
| --- | --- | --- |
| Reservation (one to three an order) | about 5.5 | 0.1 |
| Lines | about 5.5 | 0.6 |
| Invoice | about 5.5 | 0.2 |
| The order itself (a rehearsal and the claim of its key) | | 12.3 |
| Each stock update | | 5.2 |

The left column is the mean of all rehearsals in the same run. The time ahead of `COMMIT` fell only from 61 to 55 ms between two runs,
since the network's round trip drifted by more than that: the client's own eight take 32 ms.

## What is left

The claim could overlap its rehearsal (5 ms), if the router could name a key without the store's hash. A cache of parents was
rejected: it would turn a `23503` at the statement into a `40001` at the commit.

## Wrong guesses

- That the batch was most of the latency. It was under half, and only timing each statement showed it.
- That two claims of one key have equal bytes. `1.0` and `1.00` do not, and the first echo missed that duplicate.
