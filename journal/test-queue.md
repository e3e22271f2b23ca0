# How do all the tests run in a quarter of an hour?

**Problem.** CI took 42 minutes on 32 cores, in six stages that each waited for their slowest test. No test was to go, and no limit was to be loosened.

**What bounds it.** CPU. About 750 of the 1,050 tests start a cluster. Measured as the reaper of all its processes, a script took 28 CPU seconds on average on a
saturated machine, and 15 minutes of 32 cores are 28,800. A profile showed no one cause. What the processes do while they wait was the largest: an idle cluster of two
single-node stores uses 0.45 cores, in 12,000 context switches a second. So a test costs more the longer it is kept waiting: one took 10 CPU seconds alone
on four cores, and 17 to 25 as one of four. Starting more tests than the cores can serve makes the whole run slower.

**Decision.** One queue, `test/run`. It starts a test only when it sees idle cores, and counts the load that a young test has yet to show.

| Run of all tests | Tests | CPU seconds | Cores busy |
| --- | --- | --- | --- |
| With half of the tests' times unknown | 990 s | 22,600 | 71% |
| With their times, `SCHED_BATCH` and timer slack, and fewer cores kept apart | 738 s | 17,800 | 75% |

The second was a whole `.ci/run` of 825 s, with empty Go caches, and with the packages and modules already on the machine. Each was one run. The first gave away cores too fast
while its longest tests began, and two comparisons of foreign keys then took 270 s each, against 40 s in the second.

The figures below come from a machine that others were using, where CPU times varied by a quarter. So each is a share of a profile, or from variants that ran side by side.

| Change | Its own gain |
| --- | --- |
| One queue, longest first, with the data in memory | Most of the gain. It was not measured without the changes below. |
| A process namespace for each test | `dev` and the scripts list `/proc` to find a member's processes. With thousands there, that was 9-10% of a short test's CPU time, and is now under 1%. No test can signal a stranger under a reused id. |
| `dev down --delete` lists processes once for all members | The same cost, for users and for `go test` |
| Single-node stores are copied from a stopped template | `dev up` takes 1.6 s in place of 2.5, and a short script 12% less CPU. The first cluster of each kind pays 1 s to make it. |
| Those clusters have one control member | The other two were 15% of the idle time of cleave's own processes. |
| A coordinator's and a router's loops poll on one beat | A coordinator idles on 49 ms a second in place of 72, but untouched nodes gained 25% in the same runs, so the gain is nearer 10%. |
| Untimed tests run as `SCHED_BATCH`, with 1 ms of timer slack | 6% and 5% of a short test's CPU time |
| etcd allocates 8 MB of log in place of 128 | 1% of all CPU time, and 360 MB for each cluster in memory |
| Each earlier release is built once, beside the linters | Six builds fewer. One took 120 CPU seconds with a cold cache. |
| The upgrade test makes its fresh cluster once | Four of its ten clusters |
| Compiling and linting overlap with installing | With empty Go caches all of that takes 80 s. |

**Tests that judge time** keep their data on disk, and their clusters are made as a user's are. Each has half as many cores again as it keeps busy, between 4 and 8,
where the stages gave it 8 or all. Those cores are idle half of the time, which is the largest waste that is left.

## What failed, and what was not done

| Idea | Result |
| --- | --- |
| Count each new test as one core for 2 s | The longest tests start quietly and have several clusters. Thirty clusters ran on 16 cores with 400 threads waiting, and one test ended in 90 s. |
| `GOGC=400`, `GOMAXPROCS=2`, huge pages for `malloc` | Within 5% |
| `GOMAXPROCS=1` | 8%, but a router's races would no longer be tried. |
| Share clusters between scripts | After templates, a start is 2.5 of a script's 18 CPU seconds. Scripts change roles, settings and built-in functions, so one's failure could be another's doing. |
| Pass on two cores | Not reached. On two cores of a busy machine, `TestChaos` stalled for 10 s, and the sale on external stores fell 10 s behind. They keep 5.4 and 3.5 cores busy, and only a lighter load or a cheaper product would fit. The other tests were not tried there. |
| Templates for stores of three nodes | Those are the fault tests, and a copy would begin in a later term. |
| Replace the scripts' long sleeps | They add up to about 300 s of idle clusters, which is 7 s of the run, and most give a timer in the product its time. |

**Wrong guesses.** That `initdb` was the cost: it was an eighth. That a process namespace needs nothing else: libfaketime names its shared memory by process id, so each test has its own `/dev/shm` too.

**What it found.** Copied stores start so nearly together that two had [one start time](bugs/stores-that-start-together-are-taken-for-one-server.md).

## Finding the tests that fail by luck

About every second full run failed one test, and seldom the same one. Repeating a test on busy cores rarely showed it again. So the untimed tests were run in cgroups that were frozen at random.

| What was frozen | Tests run | What failed |
| --- | --- | --- |
| All of a test, for about 130 ms in every 400 | 1,117 | [A 100 ms limit](bugs/text-from-a-table-gets-40001-in-a-slow-transaction.md); an abort that lost its holder's name; one look of `status` at a starved store. A slow network also got no failover, as is meant while the standbys are short of CPU. |
| A fifth of its processes at a time, for up to 165 ms | Over 900 | [A gap after a survey](bugs/unseen-ddl-is-missed-just-after-a-survey.md); a test that took a lock timeout for a failure. |

One simulation ran out of time in each. Three of the five others were bugs of the product. The tests that judge time cannot be tried in this way.
