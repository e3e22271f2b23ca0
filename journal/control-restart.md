# How a control member comes back

## The problem

The control members hold jobs and the audit log. No promise to applications rests on them, but an acknowledged record
should still survive any node that returns with an empty or an old disk. Raft assumes that a restarted member remembers
its log and its votes, and a member cannot tell that its disk was restored from a backup.

The losing history needs only three steps. Member 2 is down. Members 1 and 3 acknowledge writes. Member 1 returns with an
older disk while 3 is down, and 1 and 2 form a majority without those writes.

## Options

| Option | Empty disk | Old disk | Cost |
| --- | --- | --- | --- |
| Plain etcd with a static member list (the first version, commit 326c21b) | Refuses to start if a peer answers; otherwise votes with no memory | Votes | None |
| Replace the member only when its directory is empty | Safe | Votes | Little |
| After a full outage, resume the two furthest members from their disks | Safe, but two empty disks never recover | Safe | Needs a case for every half-done membership change |
| **Never resume an identity** | Safe | Safe | With two members down, all three must return |

Only the first and the last were built; the others were judged from etcd's source. The last has one path for every
restart, so the rare cases run the same code as the common one, and so does the first start. A member waits in a lobby,
and either joins a working majority as a new learner or, once all are in the lobby, the furthest log founds the cluster
anew. The cost in availability is the same as the stores accept, and traffic does not depend on it.

## What it took

- etcd's `ForceNewCluster` keeps only the entries that this member knows to be committed. The furthest member may hold an
  acknowledged entry without knowing that, so the founder first marks its whole log committed.
- A founder is briefly a cluster of one, which would acknowledge writes from one disk. Clients are refused until there
  are enough voters.
- A learner's log counts as empty: no acknowledgment relied on it.

## Evidence

Five tests run three real processes under writers, and compare every acknowledged write with what is there afterwards.
With planted faults:

| Planted fault | Result |
| --- | --- |
| The founder is chosen by name, not by log | Acknowledged writes are missing; caught |
| The founder does not wait for silent members | The cluster answers too early; caught |
| The founder does not mark its log committed | **Not caught** in two runs of three of those tests, because the window is a few milliseconds. A test on a made-up log covers it. |

After killing all three, all were ready again in 0.9-4.5 s over 56 rounds, on a shared machine with a load average near
200 on 32 cores. Another 138 rounds with random pauses of up to 1.1 s during the recovery all converged.

## Wrong guesses

- `/readyz` first meant "the cluster answers", which is true while this member is still a learner. A test that waited
  for readiness and then took the next disk away stranded the cluster. A rolling restart would have done the same.
  Ready now means that this member votes.
- Once, in another test, a member stayed without a vote for three minutes while the other two worked. The rounds above
  did not reproduce it and the cause is unknown. A member in that state used to wait for ever; it now joins afresh after
  15 s and logs why it was refused.
- That slow join was probably a livelock. A join had one second for three calls, and each retry began by removing the last one's
  work. Two joiners also undid each other, since etcd refuses to start if the member list changes under it. Three members at
  the lowest priority, on one core beside a busy loop, failed 0, 0, 2 and 19 joins in four starts, which took 55-70 s. Now a retry
  keeps its identity, and each timeout doubles the next: 1, 1, 1 and 3 failures, in 56-59 s. Three minutes were not reproduced then, but [a later test](bugs/known-k44-control-member-gets-no-vote.md) found a way to them.

## Movers that took turns

Under heavy load a mover's three-second lock kept lapsing, the other took the job, and then its own lock lapsed. A longer lease
would slow every takeover. Instead, a mover that has lost a job and lived takes it back only after the lock has stayed free for 20 s.

## Clients

A client holds one connection per member and moves on after one second. etcd's own client spreads calls over all
members, so a paused one would keep taking a share of them. A compare-and-set carries a random mark, so that a repeated
request recognises its own effect; when it cannot tell, it says that the outcome is unknown.
