# Cross-store commit

Every order crosses stores, so the commit had to cost few round trips, need no other process, and survive the loss of
any one.

## Who decides

| Option | For | Against |
| --- | --- | --- |
| A coordinator makes batches of decisions durable | One place knows every open transaction | Another hop and another replicated write; commits stop while it fails over. The prototype placed 2,040 orders/s with no hot rows |
| One participant goes unprepared and carries the decision | One `PREPARE` fewer; that store may use `NOTIFY`; a hot-row batch is the same statement with more ids. The prototype placed 2,487 | Nobody knows the open transactions, so readers must ask the stores |

We took the second, on the prototype's figures; the first was not built again. Coordinators then hold no state and need
no election: an abort is an insert under the same key as the commit.

`COMMIT PREPARED` waits for the standbys. Without that wait the prototype's reads were quicker (16.8 against 36.2 ms),
but a failover would reopen an acknowledged transaction after a reader's barrier had passed. We did not build it.

## Holes found in the first design

- **A mark that shows is not yet known.** One router adds a mark and waits for the others; a second sees it in the
  store's state and would decide at once. Each router now relies only on marks for which it has waited itself.
- **Marks were for ever.** DDL writes "all tables", so one `ALTER TABLE` would have put every read behind a barrier for
  good. A mark now names the last era that it covers, and goes with that era's decisions. A router's memory of it
  therefore needs no invalidation.
- **A store that is down kept every decision.** Dropping must list each store's prepared parts. A decision now names its
  prepared stores, and only those that name the missing store stay.
- **Slow or dead?** A timeout aborts live transactions just when the system is overloaded. The prepared name carries its
  router, and a coordinator aborts only when that router's lease on the decider has stood still for a second.
- **A paused router keeps its unprepared part.** That part holds the decider's row locks and, if the pause falls between
  the decision and `COMMIT`, blocks the abort too. Each connection holds an advisory lock that names its router, so a
  coordinator can end those that block others.
- **A cancelled wait for the standbys is only a warning,** and `client_min_messages = error` hides it. The last
  statement before each commit forces both settings.
- **An abort row may be younger than a dropped commit.** Recovery can insert it long after the transaction has finished.
  For an old era the answer is "forgotten", and the client gets `08007`.

`models/commit.pml` holds in 686,030 states, and fails with each of five planted faults, among them checking the era
before the insert and dropping on a listing that is not replicated.

## The store's CPU

`go test ./internal/commit/xact -run - -bench StoreCPU` reads the backend's own CPU time for a one-row update and a last
statement. The machine was shared and heavily loaded, and the baseline moved between the runs, so compare within a row.
Medians (range) of three, in µs.

| | `SELECT 1` | Gate | Decision |
| --- | --- | --- | --- |
| Token checked by a nested function | 43 (41-44) | 78 (73-84) | 119 (99-121) |
| Token checked inside the insert, and not for the gate (chosen) | 68 (60-70) | 89 (73-104) | 121 (115-134) |
| The same with no `SET search_path` (unsafe as written) | 73 (65-77) | 89 (89-93) | 130 (117-150) |

We guessed that `SET search_path` was the cost, and it was not. Forcing `synchronous_commit` alone cost no more than
`SELECT 1`. A batch of 100 decisions took about 6 µs for each.

## Recovery times

With a router killed or paused at each step (`TestRouterIsLostAtEachStepOfACommit`, one run on the loaded machine), all
locks were free after 1.08-1.14 s if the transaction was undecided, and after 0.26-0.28 s if it was decided and a reader
came for it. A deadlock across stores was broken after 0.94 s.
