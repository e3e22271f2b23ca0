# Each kind of statement beside one PostgreSQL

## Method

`experiments/statements` has 51 kinds, over 100,000 orders in three stores and 420 other tables. One client alternates between a router and a plain
database on the first store's primary, and compares their answers. The figures are from one idle machine with 32 cores, PostgreSQL 15, one router and
stores of three nodes, with `-each 300ms`. Each is the median of three runs on new clusters. The machine's speed drifted by a third between runs, and the ratios by about a tenth.

| Times one PostgreSQL's time | Before | After | ms, after | Target |
| --- | --- | --- | --- | --- |
| [Add a column](catalog-pieces.md) | 457 | 89 | 148 | 20 ms: missed |
| Ten such statements in a transaction | 915 | 77 | 438 | 200 ms: missed |
| Make, fill and drop a temporary table | 15 | Unchanged | 58 | |
| Take and release an advisory lock | 9.0 | 6.4 | 3.4 | |
| A read at `REPEATABLE READ`; `NOTIFY`; a cascading delete | 7.7; 7.4; 6.9 | Unchanged | 4.3; 1.3; 10 | |
| `SET`, a read and `RESET` | 5.7 | Unchanged | 3.2 | |
| A join by key: prepared; unnamed; with literals | 7.3; 3.6; 3.8 | 5.4; 2.9; 3.0 | 1.5-1.6 | 3: missed if prepared |
| The newest 20 | 6.0 | 5.1 | 2.3 | 5: just missed |
| A join with 10,000 listed values | 4.6 | 4.5 | 232 | 5: met |
| A checkout: prepared; unnamed; with literals | 3.9; 3.3; 3.4 | 3.9; 3.3; 3.5 | 13-14 | 1.8: missed |
| A read by key, prepared | 1.9 | Unchanged | 0.4 | |

The other kinds ran once, on a busy machine. Reads of many rows and `COPY` took 0.9-2.4 times as long, and writes 1.3-5.9 times.

## Joins

The stores' logs showed a fetch of one row spending 0.63 ms in `Bind` and 0.17 in `Execute`. PostgreSQL keeps a general plan only if it looks no dearer
than the ones that it made for the values. It guesses ten elements for an unknown array, and a tenth of the table for an unknown `LIMIT`. So it planned each fetch anew, for ever.

| Change | Store's time in `Bind`, ms, on a busy machine |
| --- | --- |
| A fetch by unique key takes its keys through a subquery, which hides their number | 1.01 to 0.34, in a join by key |
| The factor of a guessed top is written into the text | 1.00 to 0.27, in the newest 20 |

Other fetches still show their keys, since the best plan can depend on them. Forcing general plans by a setting would also change the client's own statements.
What is left is three round trips and five queries, against one of each.

## Functions in SQL

One that cannot be inlined is planned for every statement that calls it. `cleave.holdings` also read `pg_locks` twice, and rewriting it gave the advisory lock's gain.
`cleave.time_signature` took 0.16 ms, several times in a checkout. Rewriting that gained nothing that the checkout's spread lets one see.

## Preparing statements that come with literals

The router already prepares an unnamed statement that has parameters. Doing so for literals can gain at most the gap between those two forms through a
router: 0.07 of 0.48 ms for a read by key, and for a checkout nothing that shows. In return a bad literal's error would lose its position, and a skewed
column could get a general plan. Not built.

## The checkout

It has as many [round trips](ordinary-round-trips.md) as before. By that count 1.8 is out of reach.
We expected to find a wasted trip. There is one that the earlier count lacked, for [the first store's time](time.md), and only in the first 32 transactions of a kind. Many of those timed here are among them.
