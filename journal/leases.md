# Routers learn owners from the stores, under one lease

## Problem

A router must know each store's primary and each group's owner, and must stop acting on that knowledge in time. The
starting design gave three sources: etcd for owners, a store lease for primaries, and either a per-statement epoch check
or a second lease for reads. Traffic has to go on with etcd down and a flip has to finish with it down, so etcd could
never be the only source. Two sources that can disagree need a rule for which wins, and that rule is "the store".

## Options

| Option | Cost to a read | Why not |
| --- | --- | --- |
| A locking guard call ahead of each transaction | Point reads fell from 164,000 to 87,000/s in the prototype | Also waits for long readers |
| The epoch checked in the statement's own snapshot | One more statement in each flight; not built | Misses views, functions and dynamic SQL, which reach the old copy by themselves |
| A lease, checked before the statement and again at its first reply | Two clock reads | The second check has to throw away long reads that were right |
| **A lease checked before the statement, and a seal on the old copy** | One clock read | Chosen |

## Why one check is enough

The check comes after the client's statement has arrived. However late the statement then reaches the old store, that
store shows the group as of the flip, which is later than the statement's arrival, so the read is linearizable. The only
danger is the relay's half-applied batch on the way back, and the relay starts only once the old copy is sealed, which
turns the late read into an error that the router retries at the new owner. The same argument covers a deposed primary:
it shows only commits that were replicated, and at least all those from before the check.

## What fell out of it

- The renewal is a replicated write, so whichever node completes it is the primary. Routers never talk to supervisors,
  and an external store needs no integration.
- The renewal carries the version that the router has acted on. "Every router knows" is then a query on one table, and
  serves holds, marks, stand-ins and schema changes alike. Routers have no control port.
- `NOTIFY` only hurries a renewal. Losing it costs up to 120 ms and nothing else.

## A wrong first idea

The hold was first going to leave the door half open: transactions already under way on other groups could still enter.
But then a router's "held" is no promise, and a late entrant meets the fence inside its transaction and gets an error.
With the door shut to all but those already inside, the worst case is a cycle of waits, and the flip backs off with
nobody having seen an error.

## The cost

Every router writes to every store about eight times a second, [unless a coordinator does so for all](many-routers.md#leases), and a dead router delays the next schema change or first
mark by one lease, 660 ms.
