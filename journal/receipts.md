# The outcome of a single-store commit

## Problem

A commit in flight at a failover got `08007`. Most of these never reached the old primary at all: they were sent in the
600 ms that a router's lease outlives it. The client still had to go and look. A cross-store commit has a decision to ask
about. A single-store one must not pay a round trip for one.

## Options

| Option | Verdict |
| --- | --- |
| Ask the new primary for `pg_xact_status` | Not built. It reuses the ids that never reached it, so "committed" can be someone else's. A lone statement also never learns its id. |
| The same, with the id flushed to the router just before `COMMIT` | Not built. It costs a packet for each commit, and says nothing of flights to a primary that was already dead. |
| A row in `cleave.decisions` | Exact, and works on external stores. It costs the most, and vacuum on top. |
| **A message in the log, with a random number and the id** | Chosen. It joins the select list that already comes last. A log that holds it has the id in use. |

The backend's CPU time for a one-row update and its last statement, in µs. Three alternated runs on an idle virtual machine
(`go test ./internal/commit/xact -run - -bench StoreCPU`):

| Nothing | Receipt | Decision row |
| --- | --- | --- |
| 73, 56, 64 | 73, 69, 65 | 101, 101, 100 |

The router reads the log through `pg_read_binary_file`, with the scanner that elections use. `pg_walinspect` would have
needed an extension in the user's database.

## What it leaves

- A lone statement that did commit has lost its rows and its count. It gets `08007`, with a message that says it was committed.
- A transaction that writes only unlogged or temporary tables used to skip the wait for the standbys. Its receipt ends that,
  unless its session keeps the connection.
- A transaction with no id leaves no receipt, or every `UPDATE` of no rows would wait for the standbys.

## What the test found

The test kills, pauses and stops the primary in turn under 16 writers. At first the store stayed down after the third
fault, in five runs. The receipts were not at fault. A woken primary reports a vote until it finds that it must rewind, and the
wait for a whole cluster believed it. So the next fault met a store with one node already out. The fault harness and
`cleave status --check` used the same test. Both now need every node to stream.
