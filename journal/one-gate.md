# One gate for each step of a copy

## The problem

In [the move of 900 million rows](big-table.md) writers fell eight minutes behind, and progress stood still for up to 21. Only the chunks asked the throttle, the governor and the disk. An audit found this:

| Step | Before | Now |
| --- | --- | --- |
| Chunks, index builds | Their own checks | The gate. A build that has begun still cannot be slowed, only cancelled. |
| Deleting changed rows | One statement, which a pause or DDL started again. No turn, no room. | Runs of 4 MB, with a saved mark |
| Settling keys after the builds | Slices of 4 million at full width. No room, and a pause only between two. | Parts of about 30,000, each through the gate. Once a round does not halve what is parked, the next go at full width. |
| The last settling, for which the relay waits | It did not give way to DDL. | It does. |
| Reading rows again | At least 2,500 keys a batch, back to back. No room. | 200 ms a batch, with the governor's rests, and room |
| A table with no key | No turn, no room | The gate. Before the builds new rows go by pages, unless a tenth of the changes are removals. The rest is still one scan for each 16 million changes. |
| A backlog | The limit held it. | Only a pause does, since it is the application's changes. One of over 4 million entries waits for room. Parking it is still one transaction of the target, with no saved position. |
| Reloads | All in one transaction | [One each](bugs/flip-after-a-truncate-of-many-partitions.md) |

## Deleting changed rows

The table has no index yet, and a join cannot be resumed.

| Option | Verdict |
| --- | --- |
| The same join for each range of pages | Each range hashes all the keys, so it must be several times as long as they are many: 17 s at 3 million keys, by estimate, and no bound. Not built. |
| An index on the keys, probed for each row | About a microsecond more for each of the table's rows, by estimate. Not built. |
| The mover keeps the keys' hashes, and deletes by those | A collision would lose a row: 4 chances in 10,000 for 900 million rows and 8 million keys. |
| **The same, but the delete compares the keys themselves** | Chosen. Each hash carries its key's number in `cleave.missing`, in eight bytes together. A round has 33 million keys at most. |

Keys are now noted as missing before their rows are gone, so the catch-up for DDL looks there too.

## A source beyond its cache

[`beyond_cache.py`](../experiments/limits/beyond_cache.py) runs `shop big` with one simulated disk behind the source's shared buffers:

    scripts/with-postgres experiments/limits/beyond_cache.py bin/shop 650 250 --rows 3000000 --rate 800 --set shared_buffers=32MB --target-dir $TMPDIR

The writers alone keep that disk 72-78% busy. The guess was that the copy's reads crowd them out. They do, but only by 0.9 s. **The harm came from reading rows again.** Each batch's slice put the relay
seconds behind, and by then the pages of the live changes had left the cache. So the relay read each of those from the disk too, which put it further behind. Its batches reached 90 s.

So a slice is now cut by its time, and rests. And the governor, whose commits read nothing, also counts the clients that wait for a page. Their usual number may rise only a tenth with each quiet window, since writers
who are behind queue in those too. Counting them only while a chunk ran held the share at its least, with a quarter of the disk idle, so the count is now spread over the chunk's rest.

On three cores:

| Run | Rows, s | Reading again, s | The move, s | The latest write, s |
| --- | --- | --- | --- | --- |
| Before, 6 million rows and 48 MB | 29 | Stopped after 249, with the disk 100% busy | | 2.5 |
| Before | 14 | Stopped after about 160 | | 0.9 until then, and not recorded in that step |
| After | 41 | 155 | 239 | 0.9 |
| After, beside a second such run | 36 | 140 | 229 | 0.9 |
| That second run | 19 | 96 | 176 | 1.1 |
| After, with three clusters on the cores for a minute | 66 | 139 | 267 | **5.5** |
| The same | 49 | **Stopped after about 300** | | **4.8**, and not recorded in that step |

**The collapse is avoided, and not cured.** In the last run the relay probably fell behind the cache for lack of cores, and it did not come back. `status` then could not log in within its time, and said that the store had no primary.
While writers need over about half of the disk, a relay that has to read their rows from it cannot catch up. Only an outbox with whole rows would cure that. The move of 900 million rows was not run again.

The cost is time. Beside clients that wait for the disk, the rows took up to three times as long, and left more keys to read again. The time left was 0.4 of the true one at halfway.

## Ten times the rows

[`ten_times.py`](../experiments/limits/ten_times.py), in memory on three cores. A tenth of the rows change in the copy, half in the backlog, and a fifth in ten statements beside the relay. Seconds, in three runs:

| | 100,000 rows | 1 million | Times as long |
| --- | --- | --- | --- |
| With a key: the copy and its verification | 0.9, 0.9, 0.9 | 3.6, 3.5, 3.6 | 4 |
| A backlog | 0.6, 0.6, 0.6 | 4.2, 3.5, 3.6 | 6-7 |
| The relay | 0.4, 0.4, 0.4 | 3.8, 3.1, 3.3 | 8-10 |
| With no key: the copy | 0.9, 0.8, 0.9 | 3.9, 3.6, 3.7 | 4-5 |
| A backlog | 1.2, 1.2, 1.2 | 14.6, 13.0, 14.1 | 11-**12.2** |
| The relay | 0.7, 0.6, 0.7 | 8.0, 7.1, 7.2 | 10-12 |

Fixed costs flatter the small copies, and no backlog here was large enough to be parked. With no key each batch that removes a row still scans the table, so ten times the rows and ten times the batches would take a hundred times as long.
