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
