# A sale on a stock PostgreSQL

## The problem

The benchmarks and the hot-row tests ran on stores with cleave's own settings. A user begins with `max_connections = 100` and
`max_prepared_transactions = 0`. The packaged binaries split such a database under a sale of only 40 orders a second, on four cores of a busy machine.
In two runs of two, checkouts stalled for over 2 s, and a reversal failed 13 and 24 of them.

The first guess was the busy machine. But reads took 10-20 ms all through the stall, so something was waiting, and goroutine dumps twice a second showed what.

## Two causes

**Warming took the slots that it was meant to spare.** A router warms seven connections to a follower, and keeps each until it has them all. It took them under the claim of
rehearsals and probes, which has four slots in a pool of 15. So it held those four for its whole timeout of a second. After a flip the follower is the first store, where every
order looks for its customer.

| Option | Verdict |
| --- | --- |
| Warm no more connections than the claim has | It still takes them all for a while, and two warmers can wait for each other. |
| **A claim of its own, and one warmer at a time** | Chosen. |

**Nothing was batched beside a store that cannot prepare.** A batch was decided by the hot row's store, so a checkout that wrote the first store could not join one. Nor could
a checkout that had only taken its time there. Each ran alone, with the hot row locked.

| Option | Verdict |
| --- | --- |
| Have `check` ask for a restart | The tutorial's point is that none is needed. |
| **Let that store decide the batch** | Chosen. Batches already allow hot rows in a prepared participant. Those stay locked until it commits, so the ceiling is lower; it has not been measured. |

## Result

The times are rough, since the load average was 130-220 on 32 cores.

| Run | Failed orders | Slowest order | Reversal |
| --- | --- | --- | --- |
| Before, twice | 24, 13 | About 3 s | Four back-offs, then it ended writers |
| The first change alone, with `max_prepared_transactions` raised | 0 | 1.6 s | First try |
| Both, with stock settings, twice | 0 | 3.2 s, 1.7 s | First try |
| The same from the package, on PostgreSQL 18, while those four cores were quiet | 0 | 0.14 s | First try |

The slow orders that remain come while a move sets up its key triggers. In the one run that was watched, the stock table was just turning hot then. The run with 3.2 s broke P5.
