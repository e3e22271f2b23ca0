# Checking the promises from outside

## The problem

The promises are about what clients see, so the check must use nothing but SQL answers and their times. It must accept
every history of one PostgreSQL, cope with writes whose outcome is unknown, and keep up with a benchmark's volume.

## The design

A general linearizability search was considered and not built: its cost explodes with concurrent unknown outcomes, and
its verdict names no promise. The workload is shaped so that no search is needed. An order only moves forward through
five stages, each by one transaction that is sent once. What a table shows of an order fits a set of stages, so:

- parts agree if their sets intersect (P3, and P4 for a join);
- a read is stale if its whole set is before a stage that was acknowledged (P4) or seen (P6) when it began;
- the final data says which unknown writes happened.

Checking 30,000 orders took 2.1 s, reading the record and the data included.

## What it requires

- **P1:** The final data has every acknowledged write, and all that a read showed. No id is given twice.
- **P2:** It has the direct writes that a store accepted, and no others. The accepting store changes only in a flip.
- **P3:** An order's tables agree, stock adds up, and no read after an acknowledgment sees part of it.
- **P4:** A read sees every write acknowledged before it, and a join one version. "Sold out" was true, and no two orders locked the same stock.
- **P5:** A flip that meets the loss of at most one node stalls for at most 2 s. With no fault, no write takes longer.
- **P6:** Once any client has seen a stage of an order, no later statement sees an earlier one.
- **P7:** No orphan exists, and foreign keys refused exactly what they had to.

After `08007`, or a connection lost in the commit, a write must be there whole or not at all, and whole if the message says so. After any other error it must not be there.
Times are compared only within one generator's record, so clocks need not agree. `shop run` applies P5 throughout, unless you pass `--cutovers=false` or give `check` a [fault log](../docs/fault-tests.md#on-your-own-machines).

## The loads

| Load | One arrival |
| --- | --- |
| `flash`, `uniform`, `one-product` | A checkout of 1-3 lines: of 300 products (Zipf 1.0), or of any. Or one of product 1. |
| `cancel`, `fulfil` | Cancels an order in all three groups; or pays and then ships it, in two commits. |
| `read-back`, `follow`, `chase` | Reads in each group an order that another router has just acknowledged, the newest one, or those being committed. |
| `join-key`, `join-newest` | Joins three groups, for one order or the newest 20. |
| `delete-race`, `break-key` | Deletes a customer during its order; inserts an orphan or deletes an invoiced order. |
| `point-read`, `revise` | Reads or updates a padding row. |
| `transfer`, `audit` | Moves an amount between two groups' padding rows, or adds them up at `REPEATABLE READ`. |
| `job`, `slow`, `migrate` | Takes a row with `SKIP LOCKED`; stays open for up to 300 ms; adds a column. `shop peak` [mixes them all](../docs/scale.md), as `--load peak=RATE` does without `migrate`. |
| `direct` | Writes straight to a `--store`, which should mostly fail. |

## Does it catch anything?

The tests plant 28 faults in a real record or its data, and three in a live database. As a test of the traffic, a build
of cleave with the read barrier removed ran the demo at 100 orders/s: 2 of 13,654 P6 checks failed, and no other
promise. So the probes did land inside commit windows, but rarely.

Two things now aim there. The load `chase` reads the orders whose `COMMIT` another router has not yet answered, again and again. The fault `halfway` pauses a
process just after a decision. With the barrier removed, on a busy machine, the demo at 50 orders/s failed 226 of 9,345 P6 checks, and six `halfway` faults 47 of 13,736.
Of the 29 series of reads that saw half a commit by themselves, 28 were `chase`'s.

## What it found in cleave

| Run | Finding |
| --- | --- |
| First start with a host for each process | Started by root, no standby could clone over TLS: libpq looked in root's home. |
| Seed 2 | After a failover an unlogged sequence was zeroed, and deletes of parent rows failed from then on. |
| Demo under a saturated flash sale | `move` waited ten minutes for a table lock, because some writer was always older than its 100 ms. |
| Seed 3 | The coordinator's batch connections were taken for direct clients, and blocked a move. |
| Seed 3 | Three checkouts got `0A000` for a group that had moved. The likely cause, a session's view advancing past its open transaction, was closed; no test pins it. |
| Demo at 500 orders/s on 96 connections | With the stock still beside the orders, throughput fell to about 260/s and the flip never began: it waits until no writer is old. |
| Seed 2 | P5: a paused primary stalled checkouts for 3.3 s, at a load average near 250. |
| Seed 5 | P5: deaf or mute primaries stalled checkouts for 2.1-2.3 s. In one case 1.37 s passed before the standbys sealed, 0.26 s in the promotion and 0.47 s until the first answer. |

## Wrong guesses

- The racing delete first always began after its checkout, and won 1 race in 86. It now may lead, and wins about 1 in 10.
- A "killed primary" showed a stall of 76 ms. Its store owned no group at the time. Such faults now have their own row.
- Direct writers were meant to run all the time, but cleave refuses to move a group that has them. They now disconnect
  while a move is checked, and the harness flips with `--force`.
- The benchmark's search assumes a quiet machine. At a load average of 150-180, plain two-phase commit passed 144
  orders/s in a 3 s trial and only 41 in the 9 s trial that is reported.
