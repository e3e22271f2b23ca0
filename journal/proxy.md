# What a router costs a small query

## Problem

The first run of `scripts/bench-reads` had a router at 0.35 times the direct rate for prepared point reads, with 114 µs of
CPU each against PgBouncer's 41. Pipelines of ten reads were the worst, at 0.18 times. All figures are from an otherwise
idle 32-core virtual machine, and [the benchmarks](earlier-figures.md#point-reads) have the method.

## Pipelines

Each statement took a round trip to the store, and the commit one more.

| Option | Verdict |
| --- | --- |
| Run later reads early, and keep their answers until their turn | Not built. It buffers answers of any size, and an early error dooms the reads ahead of it. |
| Leave holes in the output, as hot rows do | Not built. It could take writes too, but every other use of the connection would have to fill them first. |
| **The first read takes the buffered ones along, and their messages stay unread until answered** | Chosen. Answers stream, and a retry or a cut needs nothing undone. |

| Pipelines/s (µs of router CPU each) | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before, 7fd61d4 | 22,598 (450) | 14,867 (582) | 23,553 (447) |
| After, f5b74a7 | 45,939 (166) | 51,486 (156) | 48,225 (165) |

Checking the marks before the flight is not enough. A table can become crossed while the first read waits, and its read
would then miss the cause of what the read before it saw. So a later answer counts only if the store's state has the same
version when it arrives. `TestPipelinedReadNeverMissesTheCauseOfWhatWasRead` fails without either check.

Writes still take a round trip each. One that was sent early could not be taken back, and each may need a key check first.

## Single reads

Of the router's CPU, 47% is in its two `write` calls, 8% in `read` and 20% in Go's scheduler. That leaves a quarter for
all its own work, so removing every check would not reach PgBouncer's cost. Even on two threads the router took 63-65 µs.

The rate stood at about 80,000/s with 64 clients or 256, while cores were idle. Go's poller wakes each idle thread while
it holds the scheduler's lock, and that lock showed in the profile. So we tried to go around the poller, and to wake less.

Prepared reads, thousands a second, with the router's µs of CPU for each. Three alternated runs of 3 s; direct ran at 211-262.

| Option | 64 clients | µs | 200 clients | µs |
| --- | --- | --- | --- | --- |
| **As it is** | 77, 65, 75 | 113-124 | 70, 67, 87 | 110-120 |
| `GOMAXPROCS=12` | 100, 98, 105 | 85-87 | 77, 80, 92 | 95-101 |
| Wait for the store in `poll`, on up to 32 threads | 89, 94, 90 | 117-125 | 90, 102, 95 | 106-116 |
| Wait for both sides in `poll`, a thread a session | 93, 90, 97 | 113-116 | 57, 53, 58 | 205-216 |
| Four `epoll` loops of our own | 92, 86, 90 | 104-111 | 80, 76, 84 | 112-117 |
| Many sessions' reads share four flights | 59, 56, 60 | 113-118 | 108, 103, 112 | 73-77 |

None came near 0.6 times direct, and none went into the product as it was. `experiments/reads` has the last four as patches on d23827e.

- The guess that the scheduler's lock was the whole limit was wrong. Going around it gained a fifth. The whole machine still
  spent 235-277 µs a read, against about 100 direct, and it spends 217-244 with PgBouncer too.
- Shared flights are the one design that cut that total with many clients, to about 200 µs from 350. They lose with 64, and
  they make one client wait for another's disk read or lock. The patch has no guard against that.
- Twelve threads gain a third with 64 clients, and little with 200. As a default they would cap a router that runs joins or
  TLS on a large machine, and we did not measure that. Eight gave 76-79 thousand, four 49-51 and two 31-32, in two runs each.

A `BEGIN`, a read and a `COMMIT` take two round trips to the store where PostgreSQL's client takes three, and a lone write
takes one. Neither has a round trip to spare, so we left them.

## Shared pipelines, again

A bare proxy in Go takes 36 µs for a read when saturated, and two `write` calls are 42% of a router's profile. So only fewer calls can get far below that, and only sharing saves any.
`router/carpool` differs from the patch above in what it does when sharing does not pay.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When to share | Only once four reads are under way to the store, so a quiet router adds nothing | Always, which lost with 64 clients |
| One transaction or many | One. At `READ COMMITTED` each read still has its own snapshot, and one closing check serves all. | A `Sync` for each isolates errors, but the store then writes its socket for each |
| An error | All run again by themselves, since a read has no effect | Telling whose error it was, which leaves the earlier ones without their check |
| A slow read | Only lookups by a unique key that were quick when last tried. The store has a `statement_timeout` of 25 ms, and riders leave then. | A lane for each table, in which a lock delays only those who would wait anyway. With 420 tables few reads would meet. |
| Reads that wait for a lock | Their places are free again after 25 ms | Counting them, which made every other read wait 2 ms |

Prepared reads by primary key, on an idle machine with 32 cores, through one of a dev cluster's routers, which has 8 threads. Three alternated runs of 3 s, in thousands a second.

| | 64 clients | Router's µs | 256 clients | Router's µs |
| --- | --- | --- | --- | --- |
| Direct | 213-274 | | 219-286 | |
| Before, 8c7716b | 54, 62, 66 | 110-120 | 45, 51, 61 | 123-145 |
| After, ab0a053 | 69, 73, 77 | 69-77 | 140, 147, 158 | 51-56 |

That is 0.27 and 0.55 of direct, against targets of 0.45 and 0.6. The second row also lacks a floor of 32 MB under the heap, whose gain was not timed by itself.
On three saturated cores of a busy machine, the router's CPU went from 61 µs to 37-47, and that of all processes from about 190 to 94-124.

With 64 clients the limit is latency. Direct, a read takes 0.24 ms, of which most is two wake-ups of idle cores. A router adds two more hops, so even a free one would give about 0.5,
and a shared read also waits for its place and for the reads ahead of it. A read by itself still costs its store two statements, since
[the closing check](overtaken-statements.md) is what stops a migration from turning it into an unguarded write.
