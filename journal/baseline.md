# The baseline

Later speed work is compared with commit 0e4e7fc. It is the first commit at which the demo, the
benchmark and the race tests passed. It commits every order by plain two-phase commit, so a stock row stays locked across
the client's round trips and the whole commit.

## Figures

Flash-sale orders a second at a p99 of 100 ms, a statement at a time, on the machine that
[the first figures](first-figures.md#one-machine) describe.

| Command | Split | Unsplit |
| --- | --- | --- |
| `bin/shop bench --only split --trial 2s`, earlier | 228, 225, 228 | |
| `make bench ARGS="--trial 2s"`, alternated with 3cbcf4d | 244, 276, 334 | 1,043, 1,143, 1,143 |

So splitting alone cost three quarters of the unsplit rate. [Hot rows](hot-rows.md) tells how it was won back.

## Reading them

- The two sets ran on different virtual machines of one kind. The first agrees within 2%, which suggested more precision
  than there is: the second spans 37%. Compare only runs that took turns on one machine.
- The baseline's search tries fewer numbers of connections than today's. More did not help it: where it tried 32 or 64,
  its long trials failed, and all three of the later figures are from 16.
