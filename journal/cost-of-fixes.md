# What have the fixes since 43e2907f cost?

Each commit ran [both sales](../docs/benchmarks.md) three times, in turn with 43e2907f, on an idle machine with 32 cores. 716f633e also has the speed work of d280fe04, which may hide a cost. No peak rate was measured.

| | 43e2907f | 716f633e |
| --- | --- | --- |
| A day at 500 orders/s: medians; p99s, ms | 24, 22, 31; 103, 95, 123 | 22, 22, 22; 54, 50, 46 |
| Orders at 2,000/s: the same | 31, 29, 31; 160, 93, 162 | 34, 33, 34; 74, 103, 70 |
| Failed | None | None |

The third run of 43e2907f had a busy host.

Two earlier commits did far worse, because [no table was batched after its flip](bugs/checkout-stays-batched-through-a-move.md). 19cb068a failed 2,624-2,947 orders of the day, and placed 884-904 a second of 2,000.
73fcf929 had mended one cause of two, and placed 786-908. The sales among the tests had passed all the same.

These costs were not timed. Each bug's entry has its own.

- Checkouts that lock their stock, and tables with feeds, policies or insert triggers, are not batched.
- An update or lock by key of a crossed table waits for the barrier, which takes 1-3 round trips.
- A child of a young parent in another store waits for a replicated write.
- A read seldom goes to a standby beside steady writes.
- A correlated subquery on a fetched array or `citext` parses it for each pair of rows. That made one on an enum ten times slower; the mend for enums was not timed.

## The fixes up to 9a2b3c87

| The same method | 43e2907f | 9a2b3c87 |
| --- | --- | --- |
| A day at 500 orders/s: medians; p99s, ms | 22, 22, 32; 125, 107, 133 | 23, 23, 24; 51, 52, 50 |
| Orders at 2,000/s: the same | 30, 29, 30; 130, 158, 170 | 35, 35, 75; 82, 87, 215 |
| Failed | None | None |

Both third runs had a busy host. The sales hardly show the largest cost, which is that of [one order of commits](bugs/two-stores-show-commits-in-opposite-orders.md).
Beside six constant scanners of their rows, on three busy cores, writers made a fifth of their commits. In an outside test, `SERIALIZABLE` after `SET LOCAL` fell from 658 to 137 a second,
and transactions that read one store and write another halved. Each is one short run, from before the last repairs.

## The fixes up to 4ad20d7b

| The same method | 43e2907f | 4ad20d7b |
| --- | --- | --- |
| A day at 500 orders/s: medians; p99s, ms | 26, 24, 23; 199, 127, 92 | 26, 22, 25; 77, 51, 57 |
| Orders at 2,000/s: the same | 29, 28, 32; 151, 124, 165 | 32, 36, 34; 71, 130, 72 |
| Failed | One order in the third day, whose error was not kept | None |

The host was busiest in the third run of the former, and the second of the latter.
