# Failover

The goal: writes resume within 2 s of losing a primary, no acknowledged write is lost even if a node returns with an old
or empty disk, and overload causes no failover. All figures are from one 32-core machine that was shared with other heavy
work; the load average is given with each. [docs/stores.md](../docs/stores.md) has the current times.

## Where the term lives

Logs must be compared by term and then by length. PostgreSQL's timeline numbers will not do as they come, because two
standbys promoted in turn both choose the same one.

| Option | Verdict |
| --- | --- |
| A row that each new primary writes | Not built. It is readable only after replay and only with hot standby, which may never open after a crash if a transaction overflowed its subtransactions. Timelines could still collide, and `pg_rewind` takes equal numbers for equal histories. |
| A proxy in the replication stream | Not built. Fencing would be exact, but every commit would pass through the supervisor. |
| Make the timeline equal the term | Chosen. PostgreSQL promotes onto the first number without a history file, so empty files for the skipped terms steer it. |

With that, every log page carries its term and the supervisor stores nothing about elections. It needs no flush in the
middle of a failover, and nothing beside the log can disagree with the log.

The position is read from the segment files (`internal/node/wal`), not by SQL. The receive position can end inside a
record, its timeline is gone once the receiver is, and a crashed primary could not report one without recovering first.

Clearing `primary_conninfo` is no fence: the startup process may start another receiver before it reads the change. So the
receiver's password file is removed first, and the slot's name holds the term.

## When the wait for leases starts

A successor must wait out the routers' leases, 660 ms. The plain way counts from the seal, after the second that it takes to
detect a silent primary. But a lease begins before its write is sent, so the count can start when the log last grew, and
the two waits overlap.

Longest time without an acknowledged write, in ms. Three alternated runs of two faults each, load average 150-220. The
plain way is the chosen one with `QuietSince` set to the moment of the seal, in `holdSeal`.

| Counted from | Primary paused | Primary killed |
| --- | --- | --- |
| The seal | 2,158, 2,336; 1,938, 3,415; 2,224, 2,247 | 1,099, 1,134; 909, 1,223; 1,256, 1,261 |
| The log's last growth (chosen) | 1,435, 1,487; 1,447, 1,482; 1,480, 1,532 | 1,055, 1,096; 932, 1,210; 1,068, 1,100 |

The overlap is what pays for a whole second of patience. A kill is noticed at once either way, by a refused connection.

## A second of patience left no slack

`shop chaos --seed 5 --rounds 44 --targets primary` stalled checkouts for 2.1-2.3 s when a primary went deaf or mute in a
flip. One case took 1.37 s to seal, 0.26 s to promote, and 0.47 s until a checkout was answered. Four things changed:

- A primary whose log and supervisor are both silent is suspected after 0.6 s. Less gains nothing, as the leases last that long.
- The heartbeat comes every 100 ms, not 250. A deaf primary still sends its next one, which restarts both waits.
- A new pooled connection waits for the next lease renewal. Before, it made its own replicated write, often on a second new connection.
- A flip's own stall ends after 750 ms, not a second, since a failover can follow it.

Time from the old primary's last replicated commit until a router followed the new one, in ms, from the logs of one run
each. The changes were not measured apart. The load average was about 100 before. After, it was 190-310, but the run had 16 cores to itself.

| Round | Before | After |
| --- | --- | --- |
| 5, deaf | 1,686 | 1,230 |
| 7, mute | 1,482 | 1,118 |
| 13, deaf | 1,507 | 1,061 |
| 17, paused | 1,379 | 1,403 |

That second run was stopped in round 40, so it has no verdict. A killed supervisor took 1,863 ms in it. A whole run on 16 cores
shared at a load average of 190-380 kept every promise but P5: a deaf primary stalled checkouts for 2.7 s. There, a
checkout took 0.5-0.8 s before the fault, and 1.2 s on the new primary.

**Wrong guess.** At first 0.6 s applied to every silence, as in both of those runs. `BenchmarkOverload` then saw an election
after two minutes, on two cores that it shared with that same load. So a primary whose supervisor still answers keeps its whole
second. With that, it passed on a machine of its own (below).

## Overload

A standby takes either of two things as a sign of life: log arriving, or the primary's supervisor reporting that PostgreSQL
has answered. Time in which the standby's own supervisor did not run counts for at most 100 ms.

`BenchmarkOverload` confined a store and its clients to two cores, with 100 busy queries on the primary.

- **Wrong guess.** To catch a paused postmaster, the supervisor killed one that failed three times to take a connection
  within 5 s. After four minutes it killed a healthy primary, at a load average of 350. That postmaster was so starved that
  SIGKILL took 5 s to act. Now only a postmaster that the kernel shows as stopped is killed.
- After that change, twelve minutes (`-benchtime 600x`) passed with no election. The clients, as starved as the store,
  got 14 writes/s, with one gap of 15.7 s.
- With the quicker failover, on an idle virtual machine with 8 cores and 400 busy queries, twelve minutes passed with no
  election: 17 writes/s, and one gap of 8.7 s.

## What the tests found

**A promotion blanked new unlogged sequences.** A standby replays a sequence's init fork into its buffers only, and the promotion
copies the file. No SQL can rewrite a sequence without reading it. A restartpoint beforehand does nothing unless the primary has
checkpointed since. Making such sequences logged would change what the catalog shows. So the new primary checkpoints and copies
the page itself. The failover waits only 250 ms for that, since one scratch table should not keep a large store down.

**PostgreSQL 18.6 lost prepared transactions.** Five fault tests that passed on 15 lost two or three of about 25 on 18. After
`pg_rewind`, `pg_twophase` holds files that are newer than the checkpoint where recovery starts. PostgreSQL logs "removing
future two-phase state file", looks for it under epoch `FFFFFFFF`, and fails to remove it. Replay then skips the `PREPARE`
record because the file exists. The standby looks healthy until it is promoted. The supervisor now removes those files
before every start.

**A rewind is a lost disk while it runs.** Random overlapping faults cut a rewind short and wiped the primary. The store saw
two empty nodes of three and rightly stopped, but one of the two was its own doing. Now a node first has the primary commit a
write without it. That proves that it can be spared, which it notes on its disk. With no such proof it clones beside its old data.

**An election could stall for good.** In the simulation (seed 185), a node that had sealed but never seen an electorate did not
ask for a new term, and the other two needed it to.

**A clone counted towards the quorum.** `pg_basebackup` first ran under the node's name, and the primary's log showed its
stream as a synchronous standby.

**One test was wrong.** To leave a standby behind, it cut that standby's link. But the links hold bytes back, and on healing
they delivered the dead primary's whole log, so the standby was level and won. The test now drops what was held.

## What it costs

A supervisor never trusts its disk after a restart, so a store of three with one node down stops when a second restarts.
No cheaper rule is safe: the restarted node may have helped to elect the absent one, and forgotten. Five nodes allow it.

In a store of five, a restarted node learns the term from three peers, and a vote that it gave before the restart may still be
on its way. So reports expire after 500 ms, and the node counts only answers to questions that it asked later than that.

Not measured: a promotion behind a large backlog of replay, and real power loss.

## Each kind of fault, timed

The longest time without an acknowledged write, in ms, from the fault until the lost node has rejoined. Three nodes of
PostgreSQL 15 and their clients on one otherwise idle virtual machine with 8 cores, under 1,400-6,700 writes/s, five faults each.

    go test ./internal/node -run '^$' -bench Failover -benchtime 5x

| Fault on the primary | Best | Median | Worst |
| --- | --- | --- | --- |
| Machine killed | 816 | 857 | 898 |
| Supervisor killed | 830 | 832 | 872 |
| PostgreSQL killed | 843 | 877 | 910 |
| SIGTERM | 863 | 883 | 925 |
| Switchover | 890 | 925 | 960 |
| Machine paused | 845 | 872 | 901 |
| PostgreSQL paused (four faults, on a shared machine) | 847 | 850 | 873 |
| Cut off | 878 | 933 | 950 |
| Cannot send | 873 | 879 | 927 |
| Cannot hear | 984 | 1,006 | 1,058 |

Overload causes no failover. On the same kind of machine, 400 busy queries on the primary kept the load average near 350
for twelve minutes, with no election. The clients, which shared those cores, got 17 writes/s, with one gap of 8.7 s.

    go test ./internal/node -run '^$' -bench Overload -benchtime 600x -timeout 30m

## What starts a failover

| Fault | What happens |
| --- | --- |
| The primary, its supervisor or its PostgreSQL is killed | Failover, once the leases have run out (0.66 s). |
| The primary is paused or cut off, either way | Failover after 0.6 s without a sign of life. |
| Its PostgreSQL hangs, and its supervisor still answers | Failover after 1 s. If the kernel shows it as stopped, it is killed after 0.4 s. |
| Only its supervisor is paused | Writes go on. Failover after 10 s. |
| Only its postmaster is paused | It is killed after 0.4 s. |
| It is alive, but its log reaches no standby | Failover after 0.7 s, or [after 6 s](bugs/known-k56-stuck-primary-stalls-a-sale.md) while a machine is slow. |
| Its disk has under 32 MB free | Failover, if the standbys have room. Until then a statement that needs space fails with `53100`. |
| A standby fails or returns | Nothing, while a majority works. |

## A restart on purpose, with one node down

A store of three stopped when a second node restarted, because nothing on a disk proves it current. But a node that is stopped can leave the proof in a peer's memory.
Its *farewell* has its term, and the end of its log once PostgreSQL has stopped. Its next run gets that back. It then knows the term, and has its vote if its log ends just there.

| Option | Verdict |
| --- | --- |
| A mark of a clean stop on the disk | A copy of the disk has it too. |
| The primary's own note of how far the standby had flushed | It says nothing of votes, and nobody has one for the primary. |
| A farewell with both peers | The model breaks it (`BROKEN_PEERS`). One run takes it from the first peer, works and crashes. The next has the old disk, and takes it from the second. |
| A farewell that the peer keeps | The same, with one peer (`BROKEN_REUSE`). |
| **A farewell with one peer, for the first run that asks** | Chosen. In a store of three no run gets to work without asking that peer, so every run uses it up. |

"Asks" means any question, as in the model: [one that gives no name](bugs/old-disk-votes-after-a-run-of-the-last-release.md) uses up every farewell. A run that is stopped at once [passes its own on](bugs/two-quick-restarts-stop-a-store-with-one-node-down.md).

The model has 5.6 million states with it, and 2.0 million without. The simulation catches a peer that keeps farewells, at seed 708.
A crash leaves none, so the store then waits as before, and each node says for whom. So it does if the peer that has the farewell is the one that goes down afterwards.
A store of five has no farewells, since a run can do without any one peer.
