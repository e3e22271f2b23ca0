# Verification under live writes

## The problem

Two copies of a busy table are never equal at one moment. A check that compares them and retries the differences must guess
when to stop, and never settles on a hot row. A table with no key has no row to retry.

## The choice

The relay already has a moment at which they must be equal: the source at a batch's snapshot, and the target just after that
batch. So a verifier takes the relay's turn, runs one batch, imports its snapshot in the source, takes one in the target, and
gives the turn back. Any difference is then real. Retrying was not built, since this left nothing for it to do better.

Each span of about 32 MB takes its own pair of snapshots, so none is held for long. A span is a count and a sum of 64-bit row
hashes. Only if they differ are both sides read in hash order, to name the rows. Repair writes those keys to the source's
outbox, so the relay remains the target's only writer and the fence covers repairs too.

Spans are key ranges, because pages mean nothing across stores. A table stays in one span, under one longer snapshot, if it has no
key, if its key has a type from outside `pg_catalog`, or if the key is text and the stores' collations differ.

## Figures

`BenchmarkBackfill`, 2 million idle rows, a quiet 32-core virtual machine, six runs: 2.1 to 3.1 million rows a second, median
2.8 million. That is four times the copy's rate. A key in random order will be slower, and was not timed.

On separate machines, under 10,000 writes a second, 10 million rows took 8.6 s and 100 million took 95 s, about half as long as
the copy, with no false alarm.

## What went wrong

Repair first reloaded a table as soon as one of its spans asked for that. The other spans then found the group still being
copied, and the verification failed. Reloads now come last.

## The sweep

Key ranges cost a random read for each row when the key is a uuid, and on a disk that never ends. The index check read the table once more for each index, under one
snapshot, and a restart lost everything. The roofline is one sequential pass over each heap, at the rate at which PostgreSQL prints and hashes rows.

| Design | Why not |
| --- | --- |
| Sum each heap by pages, and correct for what changed meanwhile | It must know whether each old version was counted. `xmin` does not say so for a subtransaction, so the trigger would have to hash rows. |
| Read the source by pages, and look each key up in the target | A random index probe for each row, and a second pass for the rows that only the target has. |
| **Read both by pages, and cancel equal hashes in the mover** | Chosen. Only it was built. |

The copy was made in the order of the source's pages, so a row meets its twin within about a hundred megabytes. Each run of 4 MB has its own snapshot, needs no turn of the relay,
and sends 14 bytes a row. A row that stays unchanged is met exactly once on each side. Whatever is left over is compared by key, at a batch's pair of snapshots as before, so a
difference is still never a false alarm. The order only decides the cost: after `CLUSTER` in one store, every row is left over and is looked up twice in each.
Neither a key's collation nor its type matters any longer.

The two sides drift apart, since the source has dead rows. The mover reads one side for as long as it meets rows of the other, and doubles the turns while neither does.
A pair of page numbers in the follower is all that the next mover needs.

An index that the mover has just built is whole unless its row in `pg_index` has changed since, so the mover's own verifications skip it. `cleave verify` still checks all.

`BenchmarkBackfillUnderWrites`, 4 million rows and three indexes under 10,000 writes a second, with both stores and the load on three cores. Single runs:

| Seconds to verify | Key ranges and `amcheck` | The sweep |
| --- | --- | --- |
| Rows in the key's order | 25.5 | 8.6 |
| In none | 78.5 | 7.9 |

The first row is mostly the skipped index check, and the rest of the second is the sweep. The longest snapshot in the source fell from 1.4 s to 0.15 s, and the mover grew from 26 MB to 50.

**That gain did not show on a quiet machine.** With 3 million rows that fit the buffers, on 8 cores, in three alternated runs:

| Seconds | Before: copy | Verify | After: copy | Verify |
| --- | --- | --- | --- | --- |
| In the key's order | 17.0; 18.3; 12.5 | 17.4; 6.4; 8.1 | 14.7; 14.9; 13.4 | 20.1; 16.1; 17.1 |
| In none | 32.3; 14.7; 12.6 | 8.6; 8.6; 8.6 | 22.5; 22.1; 24.9 | 11.2; 17.9; 20.4 |

Logical replication took 14-19 s, and 1.4 s for a check at rest, so the goal of half its time is missed. That build had the target's runs wait for the throttle too, where a span had
read both sides in one turn. That is the likely cause of the slower verification, and has been undone, but the runs have not been repeated. The slower copy of unordered rows is not explained.
Unthrottled, verification has done 2.8 million rows a second, so the throttle is what to work on next.

## Cheaper rows

| A million rows of five columns, on one busy core | ms |
| --- | --- |
| The hash of the row's text | 1,659 |
| **The hash of `record_send`**, with text only for types that versions may send differently | 678 |
| `hash_record_extended`, which folds each `bigint` and timestamp into 32 bits | 595 |
| `COPY` in binary, for scale | 399 |

The mover's maps then took 200 ns for each row of each side, so they are split among four goroutines.

A row that changed during the copy is at the end of the follower's heap, far from its twin, and was looked up by key once for each side. A row that is left over now still cancels its twin.
