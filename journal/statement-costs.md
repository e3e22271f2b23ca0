# Where does an ordinary statement's CPU go?

Nine tenths of a shop's statements are small and use one store. A point read took 51-77 µs of a router's CPU, and ran at 0.27 of the direct rate with 64 clients and 0.55 with 256.
The aims were 36 µs and 0.45, or 25 µs and 0.6 with 256 clients, and one statement at the store for a read and two for a write.

## The roofline

[A bare proxy in Go](proxy.md) takes 36 µs, so only statements that share their system calls can cost less. With few clients the limit is the wake-ups of idle cores. A router doubles them, which allows about 0.5.

In a profile of unshared reads, writes to sockets now take 39% of the router, reads 5% and Go's scheduler 19%. Its own work takes about 30%, and no function stands out in it.

## Each change

These are µs of CPU for a statement, from single runs on three cores of a busy machine. Such runs differ by a quarter.

| Change | Router | Store's backend | Cost |
| --- | --- | --- | --- |
| Sockets are read and written without telling Go's scheduler, whose monitor thread took a ninth of the router. | 125-177 to 68, with one client | | `base/socket`, which uses `unsafe` |
| An unnamed statement that keeps coming stays prepared, if one plan serves all its values. | 74-93 to 62, with the row above | 79-96 to 51 for a read; 239-269 to 155-179 for a write | The router must know [when that cannot show](bugs/unnamed-statement-gets-a-plan-for-any-values.md). |
| Such reads share pipelines, as prepared ones did. | 54-65 to 33, with 64 clients | 22.5, where a direct one takes 43 | None new |
| Reads of a table that commits across stores write [share pipelines too](bugs/probed-read-runs-in-a-block.md), with one listing for all. | 125 to 34-38 | 163-250 to 24-31 | None |
| Equal reads in one pipeline run once. | Not timed by itself | | [Not if a function is volatile](bugs/sessions-share-a-random-value.md) |
| A sequence's ceiling that has not changed is confirmed without being looked up. | | Most of 57, for an insert that shows its id | None |
| A goroutine that is known to need a large stack gets it at once. | 6% of a checkout's | | None |

## At full size, only unnamed statements gain

These are three alternated runs of 2 s, through one router of a split dev cluster on 32 cores, in thousands a second. The host took more CPU away in each run than in the one before.

| 64 clients, unless it says otherwise | Direct | 43e2907 | Router's µs | e7432db | Router's µs |
| --- | --- | --- | --- | --- | --- |
| Prepared read | 267, 246, 239 | 70, 69, 53 | 78-96 | 72, 66, 62 | 78-89 |
| The same with 256 clients | 263, 245, 249 | 142, 140, 110 | 57-70 | 142, 109, 98 | 56-78 |
| Unnamed read | 155, 144, 149 | 37, 37, 32 | 97-113 | 71, 65, 60 | 78-91 |
| Read by the simple protocol | | 39, 36, 34 | 91-103 | 40, 37, 35 | 86-100 |
| Pipeline of ten reads | | 43, 43, 30 | 163-199 | 46, 43, 38 | 156-176 |
| Unnamed write | 26, 21, 23 | 12.7, 13.0, 8.5 | 330-412 | 15.0, 13.1, 11.5 | 328-371 |

**Every aim for a point read is missed.** An unnamed one has gone from 0.24 of direct to 0.44. A prepared one is still at 0.27, and at 0.39-0.54 with 256 clients, where two runs of three were slower than before.
The sockets' gain on three cores does not show here. The likely reason is that the monitor thread of a busy router never sleeps, and so is never woken.

**The loss with 256 clients may be real.** On three overloaded cores the new build was slower in seven pairs of nine, and its profile had more unshared reads. After one slow pipeline a shape's reads run alone until one is quick,
and that time includes the queue which they cause. With the wait for a connection left out, it was slower in six pairs of ten, which proves nothing, so that was not kept. Go's own sockets did not help.

## The counts of statements are missed

A read by itself is still two statements at its store, and a lone write six. They are cheap ones.

| Step | Would save | Why not |
| --- | --- | --- |
| No closing check after a read | 3-4 µs | It is what notices [a migration that has overtaken the read](overtaken-statements.md). A shared pipeline has one for all its reads. |
| A write's added statements in one | 5-12 µs of 190 | Each has its own error and its own reader. |
| A write in one flight | One round trip | Its rows would be lost with a primary that dies before it answers, where now it runs again. See [general-path](general-path.md). |
| The check of the router's token folded into its callers | 3 µs a call | It would be written many times. |

## Wrong guesses

- That cleave's added statements were what a store pays for. Parsing and planning the client's own took more than all of them, and cold caches more than that: a function that takes 57 µs in a loop takes 150 in a checkout.
- That the router's own code had a peak to remove.
- That a saving on three cores would show on 32.
- That a benchmark's table stays as it was. One run of checkouts had marked it, and every later read took another path.

## Beside a sale

A sale day's product pages come 3,000 a second to a router. That is too few to fill four pipelines, so nearly each woke a backend by itself.
Now, in a crowd, a read waits until the last pipeline has been gone for 2 ms, unless its session has made another in the last 10 ms. A loop of reads would otherwise run at 500 a second.

In two quiet rounds on 32 cores, 10,800 of a router's reads shared a pipeline, against 1,500-1,800. The hot rows' store used 11.9-12.0 CPU seconds against 13.9-14.1, and the routers 2% less.
The pages' median went from 1 ms to 3. [The tally's entry](tally.md#figures) has the runs.

## What limits a prepared point read

These are two runs of 2 s each on 32 cores, by pgbench with eight threads. Logins are in the CPU figures, and weigh most with 256 clients.

| | Thousands a second, 64 clients | Router's µs | Store's µs | 256 clients | Router's µs | Store's µs |
| --- | --- | --- | --- | --- | --- | --- |
| Direct | 161, 178 | | 44, 45 | 139, 154 | | 110, 93 |
| Through a router | 63, 70 | 84, 76 | 35, 30 | 134, 151 | 61, 54 | 24, 21 |
| If no shape ever loses its sharing | 64, 72 | 83, 75 | 35, 30 | 150, 147 | 55, 56 | 22, 22 |
| With no sharing | 58, 67 | 124, 111 | 108, 91 | 56, 60 | 139, 134 | 109, 114 |
| That, with four threads in place of eight | 36, 41 | 113, 99 | 112, 90 | 36, 31 | 122, 139 | 124, 130 |

The direct rates are well under the earlier 240-260, probably for want of threads in pgbench, so these ratios of 0.39 and 0.97 do not show the aims of 0.45 and 0.6 met. A trial's clock now starts once it has its connection,
and 256 clients are back at 43e2907's rate. Trials cost little more, as the third row shows.

**The router's CPU stays missed, and its own code is not the limit.** The same 64 clients cost it 25 µs a read on two cores that never idle, with 42% of that in system calls. On 32 cores each answer must wake an idle virtual core, and so must each request.
That is the likely rest. Sharing has removed the store's half of those wake-ups, but each client needs its own read and write. Fewer threads saved a tenth at most, and cost two fifths of the rate.
