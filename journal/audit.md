# An outside audit of 0.2.0

Made by someone who wrote none of the code. Clients recorded what they sent and got back while processes failed and groups
moved. The runs shared 12 cores of a machine with 32, at a load average of 200-700. So they say nothing about speed.

## The promises

| Promise | Checked by |
| --- | --- |
| [P1-P4, P6, P7](../docs/guarantees.md) | `shop chaos`, and an outside checker's lists, bank, keys, joins, advisory locks, sequences, direct writers and DDL |
| P5: writes stall for at most 2 s in a flip | The same. **Missed here**, and not retried on a calm machine |
| [An error means what the table says](../docs/guarantees.md#what-an-error-means) | No write that was refused is in the final tables, and one of unknown outcome is whole or absent |
| [An early answer](../docs/hot-rows.md) has its errors at the statement, defers only what is safe, and yields to DDL | 46 fixed schedules beside one PostgreSQL; bad order lines in the sale |
| An update is a mutex, and ids drawn under it show in order | The sale: each reader's count up to its highest id equals the final count |
| A join without a cut shows one moment, and a router that was idle reads nothing stale | The quiet load: two writers, and a router that rests 2.2-3.7 s between transactions |
| A lost lock or savepoint is never hidden; a store that is down stalls only its work; a move resumes | 9 scripted faults |
| The 43 faults known in 0.1.0 are gone | One script each |

The sale has 48 buyers of three products over three groups. One product sells out, and one is updated before any insert.

## The runs

| Run | Commit | PostgreSQL | Seed | Faults | Cutovers | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Bank | `236b081` | 18 | 4101 | 23 | 18 | Held |
| Sale, 20,670 echoes | `236b081` | 15 | 4102 | 16 | 14 | Held, but **a session ended in a panic** (1) |
| Sale, 30,899 echoes | `e853877` | 18 | 4103 | 26 | 36 | Held |
| All workloads | `6234ff8` | 15 | 4104 | 26 | 16 | No wrong answer. **Failed**: a coordinator crashed (2), and 8 commits hung (3) |
| Quiet | `6234ff8` | 15 | 4105 | 34 | 44 | Held |
| Sale, 14,571 echoes | `cfd2d8f` | 15 | 4106 | 12 | 16 | Held |
| All workloads | `cfd2d8f` | 18 | 4106 | 11 | 10 | Held |
| Quiet | `cfd2d8f` | 18 | 4106 | 12 | 22 | Held |
| Sale and bank, 22,373 echoes | `b079df8` | 15 | 4107 | 15 | 9 | Held |
| `shop chaos`: kills, pauses, cuts | `236b081` | 15 | 7101 | 30 | 6 | **Failed P5**: stalls of up to 7.2 s. The rest held |
| `shop chaos`: also disks and power | `e853877` | 18 | 7102 | 24 | 8 | **Failed P5**: 4.3 s after one fault, 9.9 s after two; 2.05 s in doubt. The rest held |
| `shop chaos` | `cfd2d8f` | 15 | 4106 | 2 | 0 | **Ended early**: 4 of 5 moves were refused, and no router reached the crash point in a cut |
| Schedules | `236b081` | 15 | | | | **1 of 46 differed**: a step took 1.6 s, and the script sent the next client's ahead of it |
| Schedules | `cfd2d8f` | 15 for a third, else 18 | | | | All 46 passed |
| Scripted faults | `e853877` | 18 | | | | All 9 held |
| Known faults | `236b081`, `e853877` | 15, 18 | | | | 42 of 43 passed on each. Two finishes at once ran out of time on both; with longer, it passed on 15 at `6234ff8` |

The outside checker reports stalls without failing for them. Its worst write took 2.5 s in a flip with no fault, and 9 s in a fault.
`shop chaos` had 17 of 27 moves refused for its own direct writer, which it holds back for a fixed time only. So it made few flips.

## What was found

1. A router that knew of no owner for a group deferred an update without studying it, and the next insert met a nil habit.
2. A coordinator that had just started took a batch before it had a catalog.
3. A flip moved a row for which commits were waiting. Each look at the row in the old store failed, which counted as a lock,
   and the commits asked again without end. This cause was read from the code and the logs, not from a stack.

The first is fixed, with a test. The other two were changed too, but only one short run came after, and no test shows their faults. For the third,
`TestAnOrderDoesNotWaitForARowThatHasMoved` also passes without the change, since its row comes free before the fence.

## Tests that changed

| Test | Verdict |
| --- | --- |
| The two fence tests, of open writers and of old copies | Stricter: a direct read is now refused from the fence on |
| The four move tests that the steps without locks rewrote | As strict or more: they now fail if a writer waits at all. A flip may also evict |
| The hot-row tests | Two errors at `COMMIT` became `40001`, as the contract asks. One test now allows 10 orders outside a batch, where it allowed none |
| An application cannot pass for a batch | Tests the new mechanism's token, but no longer through a router |
| Sums, probes and decoding of the old design | Went with their code. The new `hot/shape` and `hot/batch` are tested only through clusters |
| An empty table may draw from a partitioned table's sequence | Safe when tried: the flip is refused, or a draw in the wrong store gets `0A000` |

## Not tested

Separate machines, a sale at its peak, and the 500 faults and 200 flips that were wanted: these runs made 231 and 199.

## Once more, at aff04a2

On a calmer machine, with seed 2416: all 46 schedules passed, split between PostgreSQL 15 and 18, and four runs with 111 faults and
171 flips and reversals held every promise, P5 included. One `ROLLBACK TO` got `3B001` after a failed statement; that was not looked into.
A coordinator crashed once, when a batch was given its turn and failed before the turn was delivered. Its orders went to the other. Such a turn
is now dropped.

On 18 machines, the coordinator was killed in a move at 3,000 orders/s. No order failed, and the slowest then took 1.4 s.

## A third time, on four cores

Two or three clusters shared four cores, at a load average of 100-220. In `shop chaos` most arrivals never got a connection, so these runs say nothing about time.

| Run | Commit | PostgreSQL | Seed | Faults | Cutovers | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 9 scripted faults | `806a6f4` | 18 | | | | All held |
| 46 schedules | `806a6f4`, `4125774` | 15, 18 | | | | All passed |
| Sale | `2e3f741` | 15 | 5101 | 18 | 17 | Held. Writes took up to 3.5 s in a fault |
| All workloads | `2e3f741` | 18 | 5102 | 17 | 14 | Held. Up to 4.0 s in a fault; one flip backed off until its command was ended |
| `shop chaos` | `2e3f741` | 15 | 5103 | 16 | 3 | **Failed P5**, up to 4.8 s, and **ended early**. The rest held |
| Sale | `4125774` | 18 | 5104 | 3 | 2 | Held. Up to 3.4 s with no fault |
| `shop chaos` | `4125774` | 18 | 5106 | 14 | 2 | **Failed P5**, and **ended early**. The rest held |
| All workloads | `4125774` | 15 | 5105 | 16 | 13 | **Failed P4**: one join counted a child without a parent |

No log has a panic. Both early ends were a probe of readiness that timed out. In the first, the router that it blamed was answering clients throughout.
`shop chaos` again had half of its moves refused for its own direct writer. Holding that back until the move had begun did not cure it.

The join ran for 5.6 s. Its router was paused for 4 s of that, in which all three groups changed owners. The final tables have no orphan.

Reading the code against the contract found [wrong answers around locks and savepoints](tickets.md#locks-that-leave-no-version), and three more. A `COLLATE` clause
was lost on the way to a batch, which stored another value. A row that an index refuses, and a cascade from another store to a row with a deferred update, got `40001` at every commit.

| Test that was loosened | Verdict |
| --- | --- |
| The shop accepts `40001` for a checkout whose customer is deleted under it | As strict as the contract. It needs that customer, a delete that succeeded, and an overlap in time. Those bounds now have a test |
| Ten of a pipeline's orders may run outside a batch | Too loose, since an order that succeeded could be among them. Now none may while there is stock for all |
| Seven `obstacles` may hold the row | Allowed, and each does hold it when tried alone. `inserts=select` is wider than it need be: with the update last, it held nothing |

## A fourth time, a machine for each cluster

Each run had an idle virtual machine with 8 cores, and lasted 5-10 minutes. Even seeds used PostgreSQL 15, and odd ones 18. Whoever started these runs also wrote
the fixes; the checker of "all workloads" is the outside one, unchanged.

| Commit | Runs | Seeds | Faults | Cutovers | Result |
| --- | --- | --- | --- | --- | --- |
| `fd2ebe9` | All workloads | 6100-6103 | 483 | 472 | **Three runs gave a read `0A000`**, five times in all |
| `fd2ebe9` | Sale; `shop chaos` | 6104, 6105 | 123; 77 | 216; 105 | No wrong answer. P5 held in `shop chaos`. |
| `7f267ef` | All workloads | 6100-6103, 6106, 6107 | 702 | 745 | No wrong answer. **In 6102 two moves retried for ever.** |
| `7f267ef` | Sale; `shop chaos` | 6104, 6105 | 119; 77 | 189; 99 | No wrong answer. P5 held in `shop chaos`. |
| `ac4fcf5` | All workloads | 6100-6103, 6106, 6107 | 655 | 678 | No wrong answer, and every move ended |
| `ac4fcf5` | Sale; `shop chaos` | 6104, 6105 | 120; 77 | 206; 96 | No wrong answer. P5 held in `shop chaos`. |

The 46 schedules and the 9 scripted faults passed on both versions at the first two commits. The 28 scripts of wrong answers passed on both at the first.
So did Vendure (longest wait 888 ms), and the thirteen checkouts over a million orders, twice (199 and 1,076 ms); both on 15.
The outside checker reports stalls but fails no run for them. It also strikes two nodes or a whole store at once, and under its faults single writes took up to 7.2 s
(5.8 s at the last commit). It does not say which fault each stall belongs to, so it neither shows nor refutes P5. With no fault, the slowest took 1.2 s.

Three faults were found, and each has a test that fails without its fix.

- **The join of the third audit.** A statement that takes a cut makes its transaction `REPEATABLE READ`. When it then lost its connections, it ran again as an
  optimistic read, still under that level. Its second pass saw the first's snapshot, and so proved nothing. The guess of a late read of old copies was wrong. My first
  three tests passed without the fix: a lone statement begins no transaction unless a fetch uses the clock, or its parameters must be described.
- **`0A000`.** A write under an old snapshot was refused, but had already entered its group. After a rollback to a savepoint, a read went by that entry.
- **The endless moves.** An abort restored a foreign key just as another move began. The move's stores kept their stand-ins, and the first store, which had not heard
  of the move, forgot the key. It came back under a new number, which those stores could not take.

`shop soak` also ran on seven machines (`545bdbc`, seed 61), with 7 power losses, 5 partitions, a pause and an emptied disk. Its rate of 500 orders/s, with cancellations that
lock hot rows, was more than its connections could carry, and most arrivals got none. All but P5 held. Stalls were 2.1 s with no fault, 2.3 s at the pause and 3.5 s at the emptied disk.
A first try found that `cleave dev` did not sync its own two files, so no machine came back from a power loss.
