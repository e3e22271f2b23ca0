# How does a router stay within a number of bytes?

Thirty bulk inserts at once took 2 GB, and nothing bounded parameters, rows or prepared statements. [The manual](../docs/deploy.md#a-routers-memory) has the amounts that now do.

## The difficulty is the deadlock

A statement that has room may wait in a store for a lock, whose holder then sends a large statement.

| Option | Outcome |
| --- | --- |
| One budget, held until the statement ends | Deadlocks in that case, for a few inserts of 240 KiB. |
| Hold it only inside the parser | No deadlock, but some 90 callers parse a statement again and cannot fail, so no cancel can end their wait. Their trees also pile up between a parse and its print. It stays as the inner bound. |
| Give it back at each wait | Stores, pools, flips and hot rows each wait in their own way, and a wait that is missed is a deadlock. Not built. |
| **A turn that lapses when the parser is idle** | Chosen for parsing. If all who have turns are waiting, nothing is parsed, so their turns lapse. A lapse is only a hint: the inner bound still holds. |
| **Wait, and refuse only in what may be a deadlock** | Chosen for a message's own bytes, which cannot be given back. Only a session that holds something is refused. |
| Parse one row of each shape in a `VALUES` list | It would make bulk inserts cheap, but a rewrite needs every row. Not built. |

The first rule for that refusal was that the shares in the way are 10 s old. Of 40 transactions that each sent a bulk insert with `now()`, one got `53200` although the line was moving.
So a share does not age while its statement waits for the parser, and nobody is refused while old shares still come back.

Texts and parameters have separate rooms, since a driver's `Parse` keeps its share while its `Bind` waits. Each has three, by size, so that a short statement is never in line behind a long one.

Go's collector lets the heap double, which would double every figure. A fixed limit would have it run without pause in a router that has many clients. So its limit is 640 MiB, or a quarter above what is in use.
