# The last different answers

The docs listed a few answers that differed from one PostgreSQL's, and two errors had no explanation. This is what became of each.

## A read that a flip overtakes

`TestEveryPairOfOperationsAtOnce` once failed with "a table moved while its foreign key was being checked". A flip waits for writers
only. A read is routed to the old owner while the group is open, waits there behind DDL or for a processor, and is planned after the old copy
has been sealed. The router repeated it only if the transaction had nothing in that store to lose, and never repeated a key's probe. Stopping
the backend across a flip gave that `40001` every time, for a plain read, a join and a probe alike. The test's own failure was never caught again,
so that this was its cause is an inference.

| Option | Why not |
| --- | --- |
| Count the reader into the group | A long report would make every flip back off, and nothing in the store shows the mover whom it waits for. |
| Seal the old copy later | It only narrows the window, and slows every flip. |
| **A savepoint before the read** | Chosen. It rides in the read's pipeline, only while the table may flip, and a read gives it no transaction id. |

A write that also reads another flipping group is still not repeated, since its notes for foreign keys would have to be taken back too.

## `3B001` under faults

A lost connection rolls the whole transaction back, savepoints included. The client's `ROLLBACK TO` was then told that its savepoint did
not exist, which no retry loop expects. The router now keeps the names, and answers `40001`.

## Thirteen checkouts through a split

All thirteen shapes ran mixed at 30 orders/s through three moves, flips, a reversal and the finishes, on five cores of a busy machine. Four runs of
21,000 orders in all, one of them over a million earlier orders, had no error. A fifth, over a million, met stalls of several seconds in the whole machine,
and showed three things.

- **`40001` for the first store's `now()`.** A stall piles up more than eight deferring transactions, which counts as a crowd, so they stop taking that
  store's time in case they need it. Half of this mix then locks a row with a touch trigger. A kind that often does so now keeps guessing.
  That was not enough: the next run had six such errors, because the table had not been hot before the stall. So a crowd must also have come in a rush.
- **A row that stayed held for 35 s,** until a router happened to lose its coordinator. A request that is given up, because the coordinator has lost a store,
  is followed by one `End`. Each message has a goroutine, so after a freeze the `End` can come first, and the row is granted to nobody. The queue now
  remembers such an `End`. The logs fit this and do not prove it.
- **Tickets that were passed** after their 1 s. That is the contract, and it stays.

The run after these changes placed 8,948 orders over a million earlier ones with no error, and the longest took 325 ms. The machine was calmer and nothing
stalled, so it does not show that they work in a stall. Vendure's split had no error, but 24 requests took over 2 s, and the longest 3.2 s.
None of them fell in a flip's stall, and the median checkout took 2 s on the same busy cores.

## The order of notifications

| Option | Why not |
| --- | --- |
| Send them all through the first store | Stored code and dynamic SQL would need rewriting, and each notifying transaction would commit in two stores. |
| A stamp inside the transaction | PostgreSQL holds one lock from a notifying commit's start to its end, standbys included. A trigger that seldom notifies would put all its table's commits in single file. SQL cannot ask whether a transaction has notified. |
| **A stamp just after the commit, before the acknowledgment** | Chosen. It costs a round trip, writes no log, and holds that lock for no flush. |

A listening router asks every store once before it delivers, and sorts by the stamps. The same round trip bounds each store's clock, so
a clock that is wrong by more than that is corrected. None of this was timed.

## `'now'` in data

A first idea was to look for the word anywhere in `COPY`'s input. A loader that fills tables in two stores would then be refused for a text
that says "today". So the scanner counts fields, and looks only in time columns. A word in JSON or an array counts only if the
statement also parses a time. The transaction then takes that store's time, as it does for dynamic SQL. A word that is already stored in a text column cannot be seen.
Treating every cast of a text as one would fail ordinary queries of JSON, for a difference of milliseconds.

## `clock_timestamp()` on a hot row

A batch copies its rows in before its turn, so the clock cannot be read at the turn. Such a checkout now takes the row like any holder,
which is far slower, and `cleave check` suggests `now()`.

## Left as they are

- **The order of ids under `CACHE`.** To keep a session's ids rising, it would have to keep its connection, or discard a block whenever it
  changes connections. The first exhausts `max_connections`, and the second the sequence. PostgreSQL's manual promises only distinct values.
- **`COPY table TO` and `setval` on a direct connection.** Only privileges and row security come before them, and either would show in the
  catalog that clients see. `cleave check` blocks the flip for a client that it sees doing so.
